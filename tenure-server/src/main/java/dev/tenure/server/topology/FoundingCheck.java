package dev.tenure.server.topology;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.deployment.Application;
import dev.tenure.core.environment.Message;
import dev.tenure.server.http.JacksonAnnotations;
import java.util.List;

/**
 * Applies to the first version of an application what a deployment checks beyond the class rules. A
 * node's start does not, since it cannot know whether it belongs to a cluster that is older than
 * these checks.
 */
public final class FoundingCheck {
  /** Answers with the problems of the node's application, or with an empty text. */
  public static final String COMMAND = "check-application";

  private FoundingCheck() {}

  /**
   * Throws {@link IllegalArgumentException} if a new cluster must not run {@code application}.
   *
   * @param droppedNames those of {@code --drop}
   */
  public static void checkApplication(Application application, List<String> droppedNames) {
    checkNewVersion(application);
    application.checkTransientFields(droppedNames);
  }

  /** Throws {@link IllegalArgumentException} for what only a stored version may have. */
  public static void checkNewVersion(Application application) {
    List<String> problems = application.code().listDeploymentProblems();
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", problems));
    }
    JacksonAnnotations.checkClasses(application.bundle().extractClassFiles());
  }

  /** Runs {@link #COMMAND}, which may take too long for an event loop. */
  public static AdminResult runCommand(Application application, List<String> droppedNames) {
    try {
      checkApplication(application, droppedNames);
      return AdminResult.ofSuccess("");
    } catch (IllegalArgumentException e) {
      return AdminResult.ofSuccess(String.valueOf(e.getMessage()));
    }
  }

  public static List<String> readArguments(ByteReader reader) {
    return reader.readList(ByteReader::readString);
  }

  static Message createArguments(List<String> droppedNames) {
    return writer -> writer.writeList(droppedNames, (name, output) -> output.writeString(name));
  }
}
