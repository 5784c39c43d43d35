package dev.mover.gateway.smarthttp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.mover.gateway.auth.LfsTokens;
import dev.mover.gateway.http.HttpError;
import dev.mover.git.proto.LfsResponse;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LfsBatchTest {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String OID = "ab".repeat(32);
  private static final long MAX_OBJECT_BYTES = 1000;

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          'objects': [{'oid': 'OID', 'size': 1000}], 'ref': null, 'transfers': ['ssh', 'basic'] => 0
          'objects': [{'oid': 'OID', 'size': 0}], 'hash_algo': null, 'transfers': null => 0
          'objects': [{'oid': 'OID', 'size': 1001}] => 422
          'objects': [{'oid': 'OID', 'size': -1}] => 422
          'objects': [{'oid': 'OID', 'size': 1.5}] => 422
          'objects': [{'oid': 'OID', 'size': 18446744073709551617}] => 422
          'objects': [{'oid': 'OID'}] => 422
          'objects': [{'oid': '../OID', 'size': 1}] => 422
          'objects': [{'oid': 'OID', 'size': 1}], 'hash_algo': 'sha512' => 409
          """)
  void givesAnObjectAnActionOrAnError(String fields, int expectedStatus) throws IOException {
    JsonNode object = answerRequest("{'operation': 'upload', " + fields + "}").at("/objects/0");

    assertThat(object.at("/error/code").asInt()).isEqualTo(expectedStatus);
    assertThat(object.has("actions")).isEqualTo(expectedStatus == 0);
  }

  @Test
  void refusesAWholeRequestThatItCannotAnswer() {
    String manyObjects = String.join(",", Collections.nCopies(1001, "{}"));
    assertThatThrownBy(
            () -> answerRequest("{'operation': 'upload', 'objects': [" + manyObjects + "]}"))
        .hasMessageContaining("the limit is 1000");
    assertThatThrownBy(() -> answerRequest("{'operation': 'verify', 'objects': []}"))
        .hasMessageContaining("operation must be");
    assertThatThrownBy(
            () -> answerRequest("{'operation': 'upload', 'objects': [], 'transfers': ['tus']}"))
        .hasMessageContaining("'basic'");
  }

  @Test
  void offersAnActionOnlyForAValidObjectOfAnyJsonRequest() throws IOException {
    List<String> values =
        List.of(
            "null", "true", "-1", "7", "1e400", "''", "'OID'", "'OID0'", "[]", "['basic']", "{}");
    Random random = new Random(1);
    int actionCount = 0;
    for (int count = 0; count < 20_000; count++) {
      Object[] fields = random.ints(5, 0, values.size()).mapToObj(values::get).toArray();
      JsonNode response;
      try {
        response =
            answerRequest(
                "{'operation': 'upload', 'objects': [{'oid': %s, 'size': %s}, %s], 'transfers': %s, 'hash_algo': %s}"
                    .formatted(fields));
      } catch (HttpError e) {
        assertThat(e.isServerError()).isFalse();
        continue;
      }
      assertThat(response.path("objects")).hasSize(2);
      for (JsonNode action : response.findValues("upload")) {
        assertThat(List.of(fields[0], fields[1])).containsExactly("'OID'", "7");
        assertThat(action.path("href").asText()).isEqualTo("url/" + OID);
        actionCount++;
      }
    }
    assertThat(actionCount).isPositive();
  }

  private static JsonNode answerRequest(String request) throws IOException {
    JsonNode json = JSON.readTree(request.replace('\'', '"').replace("OID", OID));
    LfsBatch batch = LfsBatch.parse(json, MAX_OBJECT_BYTES);
    assertThat(batch.listOids()).allMatch(oid -> oid.size() == 32);
    return batch.createResponse(
        LfsResponse.getDefaultInstance(), "url", new LfsTokens.Grant("Bearer token", 60));
  }
}
