package dev.tenure.check;

import static java.util.Objects.requireNonNull;

import dev.tenure.check.application.AbortException;
import dev.tenure.check.application.Cell;
import dev.tenure.check.application.CellState;
import dev.tenure.check.application.Command;
import dev.tenure.check.application.Register;
import dev.tenure.check.application.Result;
import dev.tenure.check.application.Step;
import dev.tenure.check.application.Table;
import dev.tenure.check.application.TokenHolder;
import dev.tenure.check.application.Version;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ConstantInstruction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Writes versions of the application, which differ in the number that their results report. */
final class ApplicationJars {
  private static final List<Class<?>> CLASSES =
      List.of(
          AbortException.class,
          Cell.class,
          CellState.class,
          Command.class,
          Register.class,
          Result.class,
          Step.class,
          Table.class,
          TokenHolder.class,
          Version.class);

  private ApplicationJars() {}

  static Path writeJar(Path directory, int version) throws IOException {
    Path file = directory.resolve("application-" + version + ".jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(file))) {
      for (Class<?> host : CLASSES) {
        for (Class<?> type : host.getNestMembers()) {
          String entryName = type.getName().replace('.', '/') + ".class";
          try (InputStream input = requireNonNull(type.getResourceAsStream("/" + entryName))) {
            byte[] bytes = input.readAllBytes();
            output.putNextEntry(new JarEntry(entryName));
            output.write(type == Version.class ? replaceConstant(bytes, version) : bytes);
          }
        }
      }
    }
    return file;
  }

  private static byte[] replaceConstant(byte[] classBytes, int version) {
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(classBytes),
        ClassTransform.transformingMethodBodies((code, element) -> {
          if (element instanceof ConstantInstruction) {
            code.loadConstant(version);
          } else {
            code.with(element);
          }
        }));
  }
}
