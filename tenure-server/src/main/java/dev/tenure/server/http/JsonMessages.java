package dev.tenure.server.http;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.value.TreeDecoder;
import dev.tenure.core.value.TreeWriter;
import dev.tenure.core.value.ValueType;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Turns the messages of one poll into an HTTP response. */
final class JsonMessages {
  private static final ValueType VALUE_TYPE = ValueType.of(Object.class);

  private final RouteRequest request;
  private final boolean quotesLongs;

  /** By index, why a message's value cannot be converted. */
  private final Map<Integer, String> decodingErrors = new HashMap<>();

  /** Throws {@link IllegalArgumentException} if {@code request} asks for an unknown format. */
  JsonMessages(RouteRequest request) {
    this.request = request;
    this.quotesLongs = JsonOutcomes.shouldQuoteLongs(request);
  }

  /** Calls {@code schemaSource} only if there are {@code messages}. */
  RouteResponse createResponse(
      List<TopicMessage> messages, String receipt, Supplier<Schema> schemaSource)
      throws IOException {
    if (messages.isEmpty()) {
      return RouteResponse.ofJson(HttpStatus.OK, Map.of("messages", messages, "receipt", receipt));
    }
    Schema schema = schemaSource.get();
    RouteResponse.Producer producer =
        output ->
            JsonTreeWriter.writeLine(
                output, quotesLongs, tree -> writeMessages(schema, messages, receipt, tree));
    RouteResponse.Body body;
    try {
      body = JsonBuffer.createBody(request, producer);
    } catch (MalformedDataException | IllegalArgumentException _) {
      findDecodingErrors(schema, messages);
      body = JsonBuffer.createBody(request, producer);
    }
    return new RouteResponse(HttpStatus.OK, RouteResponse.JSON_CONTENT_TYPE, body, Map.of());
  }

  private void findDecodingErrors(Schema schema, List<TopicMessage> messages) throws IOException {
    for (int index = 0; index < messages.size(); index++) {
      TopicMessage message = messages.get(index);
      try {
        JsonTreeWriter.writeLine(
            OutputStream.nullOutputStream(), false, tree -> writeValue(schema, message, tree));
      } catch (MalformedDataException | IllegalArgumentException e) {
        decodingErrors.put(index, String.valueOf(e.getMessage()));
      }
    }
  }

  private void writeMessages(
      Schema schema, List<TopicMessage> messages, String receipt, TreeWriter output) {
    output.beginMap();
    output.writeName("messages");
    output.beginList();
    for (int index = 0; index < messages.size(); index++) {
      TopicMessage message = messages.get(index);
      output.beginMap();
      JsonOutcomes.writeMember(output, "id", message.formatId());
      JsonOutcomes.writeMember(output, "key", message.key());
      JsonOutcomes.writeMember(output, "time", message.getTime().toString());
      String error = decodingErrors.get(index);
      if (error == null) {
        output.writeName("value");
        writeValue(schema, message, output);
      } else {
        JsonOutcomes.writeMember(output, "decoding_error", error);
      }
      output.endMap();
    }
    output.endList();
    JsonOutcomes.writeMember(output, "receipt", receipt);
    output.endMap();
  }

  private static void writeValue(Schema schema, TopicMessage message, TreeWriter output) {
    TreeDecoder.decodeResult(
        schema.getCodecs(), JacksonAnnotations::getMembers, VALUE_TYPE, message.value(), output);
  }
}
