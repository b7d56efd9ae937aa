package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.net.http.HttpResponse;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Checks the bodies of one POST operation against an OpenAPI document. */
final class OpenApiValidator {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private final JsonNode document;
  private final JsonNode operation;

  OpenApiValidator(String documentText, String path) {
    document = MAPPER.readTree(documentText);
    operation = document.required("paths").required(path).required("post");
  }

  List<?> findRequestErrors(String body) {
    return findErrors(operation.required("requestBody"), body);
  }

  List<?> findResponseErrors(int status, String body) {
    JsonNode responses = operation.required("responses");
    JsonNode response = responses.get(responses.has("" + status) ? "" + status : "default");
    return findErrors(
        response.has("$ref")
            ? document.requiredAt(response.get("$ref").asString().substring(1))
            : response,
        body);
  }

  void assertValidResponse(HttpResponse<String> response) {
    assertThat(findResponseErrors(response.statusCode(), response.body()))
        .as(response.body())
        .isEmpty();
  }

  private List<?> findErrors(JsonNode message, String body) {
    ObjectNode schema =
        (ObjectNode) message.requiredAt("/content/application~1json/schema").deepCopy();
    schema.set("components", document.get("components"));
    return REGISTRY.getSchema(schema).validate(MAPPER.readTree(body));
  }
}
