package dev.tenure.instrument;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Compiles a test application from one source text, in memory. */
final class SourceCompiler {
  /** Has no line break, so that line numbers are those of the given source. */
  private static final String PREAMBLE =
      "package app; import dev.tenure.*; import java.math.*; import java.time.*; import java.util.*; import java.util.concurrent.atomic.*; import java.util.function.*; import java.util.stream.*; ";

  private SourceCompiler() {}

  /** Returns the source of the context class {@code app.Subject} with an id and {@code members}. */
  static String wrapMembers(String members) {
    return "@Context public class Subject { @Id final String id; public Subject(String id) { this.id = id; } "
        + members
        + "}";
  }

  /** Compiles {@code source} as {@code app/Subject.java}, and returns the class files by name. */
  static Map<String, byte[]> compileSource(String source) {
    return compileSources(source, "");
  }

  /**
   * Also compiles {@code librarySource}, which has the same imports, in the package {@code lib}.
   */
  static Map<String, byte[]> compileSources(String source, String librarySource) {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    Map<String, byte[]> classFiles = new TreeMap<>();
    StringWriter messages = new StringWriter();
    JavaFileObject sourceFile =
        SimpleJavaFileObject.forSource(URI.create("memory:///app/Subject.java"), PREAMBLE + source);
    JavaFileObject libraryFile =
        SimpleJavaFileObject.forSource(
            URI.create("memory:///lib/Library.java"),
            PREAMBLE.replace("package app;", "package lib;") + librarySource);
    try (JavaFileManager files =
        captureOutput(compiler.getStandardFileManager(null, null, null), classFiles)) {
      if (!compiler
          .getTask(
              messages, files, null, List.of("-proc:none"), null, List.of(sourceFile, libraryFile))
          .call()) {
        throw new IllegalStateException("the test source does not compile: " + messages);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return classFiles;
  }

  private static JavaFileManager captureOutput(
      JavaFileManager delegate, Map<String, byte[]> classFiles) {
    return new ForwardingJavaFileManager<>(delegate) {
      @Override
      public JavaFileObject getJavaFileForOutput(
          Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
        return new SimpleJavaFileObject(URI.create("memory:///" + className), kind) {
          @Override
          public OutputStream openOutputStream() {
            return new ByteArrayOutputStream() {
              @Override
              public void close() {
                classFiles.put(className, toByteArray());
              }
            };
          }
        };
      }
    };
  }
}
