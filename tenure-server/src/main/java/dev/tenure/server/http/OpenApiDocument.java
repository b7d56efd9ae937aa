package dev.tenure.server.http;

import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.value.TreeSchemas;
import dev.tenure.core.value.TreeSchemas.Direction;
import dev.tenure.core.value.ValueType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Describes an application's routes in OpenAPI 3.1. The resource {@code openapi.json} has the part
 * that is the same for all applications, and the templates of their operations.
 *
 * <p>A class has one schema as a result, and one with the suffix {@code Input} as an argument. The
 * document has one form of each value: arguments by name, and numbers as numbers. It omits the
 * classes of messages, {@code longs=string}, the fields of exceptions, numbers that are not finite,
 * and maps with a null key.
 */
final class OpenApiDocument {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final String JSON_SCHEMA_POINTER = "/content/application~1json/schema";

  private final ObjectNode document =
      (ObjectNode)
          MAPPER.readTree(
              Objects.requireNonNull(OpenApiDocument.class.getResourceAsStream("openapi.json")));
  private final ObjectNode templates = (ObjectNode) document.remove("x-templates");
  private final Schema schema;
  private final TreeSchemas types;
  private final Set<String> operationIds = new HashSet<>();

  private OpenApiDocument(Schema schema) {
    this.schema = schema;
    this.types =
        new TreeSchemas(
            schema.getCodecs(),
            JsonScalars::describeScalar,
            JacksonAnnotations::getMembers,
            "#/components/schemas/");
  }

  static ObjectNode describeApplication(Schema schema) {
    OpenApiDocument result = new OpenApiDocument(schema);
    schema.getClasses().stream()
        .filter(model -> !JsonInvocations.isPrivate(model.getType()))
        .forEach(result::addClass);
    ObjectNode definitions = result.document.withObject("/components/schemas");
    result.types.getDefinitions().forEach(definitions::putPOJO);
    return result.document;
  }

  private void addClass(ClassModel model) {
    String simpleName = model.getType().getSimpleName();
    long namesakeCount =
        schema.getClasses().stream()
            .filter(other -> other.getType().getSimpleName().equals(simpleName))
            .count();
    String className = namesakeCount == 1 ? simpleName : model.getType().getName();
    String path = "/v1/contexts/" + className;
    addOperation(path, "get", "list", className, "list");
    List<MethodModel> constructors = JsonInvocations.listConstructors(model).toList();
    for (MethodModel constructor : constructors) {
      addEvent(path + formatSuffix(constructor, constructors), className, model, constructor);
    }
    List<MethodModel> methods = JsonInvocations.listMethods(model).toList();
    for (MethodModel method : methods) {
      String name = method.getName() + formatSuffix(method, methods);
      addEvent(path + "/{id}/" + name, className, model, method);
    }
  }

  /** Returns what selects {@code method} among those {@code candidates} that have its name. */
  private static String formatSuffix(MethodModel method, List<MethodModel> candidates) {
    return candidates.stream().filter(other -> other.getName().equals(method.getName())).count() > 1
        ? JsonInvocations.formatParameterClasses(method)
        : "";
  }

  private void addEvent(String path, String className, ClassModel model, MethodModel method) {
    List<ValueType> parameterTypes;
    try {
      parameterTypes = new JsonInvocations(schema).findParameterTypes(model, method);
    } catch (IllegalArgumentException _) {
      return; // Only the paths of the subclasses can call it.
    }
    String name = method.isConstructor() ? "create" : method.getName();
    ObjectNode operation = addOperation(path, "post", "event", className, name);
    operation.put("summary", JsonInvocations.formatDeclaration(model, method));
    if (!method.isConstructor()) {
      operation.withArray("/parameters").addObject().put("$ref", "#/components/parameters/Id");
    }
    operation
        .withObject("/responses/200" + JSON_SCHEMA_POINTER + "/properties")
        .putPOJO("result", types.describeType(method.getResultType(), Direction.OUTPUT));
    List<String> names = JsonArguments.listParameterNames(method);
    Map<String, Object> arguments = new LinkedHashMap<>();
    for (int index = 0; index < names.size(); index++) {
      arguments.put(
          names.get(index), types.describeType(parameterTypes.get(index), Direction.INPUT));
    }
    List<ObjectNode> argumentHolders = new ArrayList<>();
    if (!names.isEmpty()) {
      argumentHolders.add(operation.putObject("requestBody"));
    }
    if (method.getExecutable() instanceof Method declared
        && declared.getReturnType() != void.class) {
      ObjectNode watch = addOperation(path + "/watch", "get", "watch", className, name + "_watch");
      if (!names.isEmpty()) {
        argumentHolders.add(
            watch.withArray("/parameters").addObject().put("name", "arguments").put("in", "query"));
      }
    }
    for (ObjectNode holder : argumentHolders) {
      holder
          .put("required", true)
          .withObject("/content/application~1json")
          .putPOJO("schema", TreeSchemas.describeObject(arguments, names, false));
    }
  }

  private ObjectNode addOperation(
      String path, String httpMethod, String templateName, String className, String name) {
    String baseId = className + "_" + name;
    String id = baseId;
    for (int number = 2; !operationIds.add(id); number++) {
      id = baseId + number;
    }
    ObjectNode operation =
        document.withObject("/paths").withObjectProperty(path).putObject(httpMethod);
    operation.put("operationId", id).putArray("tags").add(className);
    return operation.setAll(templates.withObjectProperty(templateName).deepCopy());
  }
}
