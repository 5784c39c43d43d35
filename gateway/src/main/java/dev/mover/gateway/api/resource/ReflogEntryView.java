package dev.mover.gateway.api.resource;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Subjects;
import dev.mover.gateway.http.HttpError;
import dev.mover.git.proto.ReflogEntry;
import dev.mover.git.proto.ReflogRecord;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The API's form of one ref update.
 *
 * @param refBase64 the bytes of the ref's name if they are not UTF-8, in which case {@code ref} has
 *     replacement characters
 */
record ReflogEntryView(
    long version,
    long timeMillis,
    String subject,
    String ref,
    String oldId,
    String newId,
    long position,
    ReflogRecord.Origin origin,
    @Nullable String refBase64) {
  private static final ImmutableList<String> FIELD_NAMES =
      Arrays.stream(ReflogEntryView.class.getRecordComponents())
          .map(RecordComponent::getName)
          .collect(ImmutableList.toImmutableList());

  static ReflogEntryView from(ReflogEntry entry) {
    ByteString name = entry.getRefName();
    return new ReflogEntryView(
        entry.getVersion(),
        entry.getTimeMillis(),
        entry.getSubject(),
        name.toStringUtf8(),
        entry.getOldId(),
        entry.getNewId(),
        entry.getPosition(),
        entry.getOrigin(),
        name.isValidUtf8() ? null : Base64.getEncoder().encodeToString(name.toByteArray()));
  }

  /** Returns the fields of {@code json} that a restore keeps. */
  static ReflogEntry parseEntry(JsonNode json) throws HttpError {
    Parameters fields = new Parameters(json, /* isQuery= */ false, FIELD_NAMES);
    return ReflogEntry.newBuilder()
        .setTimeMillis(fields.getLong("timeMillis", Long.MIN_VALUE, Long.MAX_VALUE))
        .setSubject(fields.getStringOrEmpty("subject", Subjects.MAX_BYTES))
        .setRefName(parseRefName(fields))
        .setOldId(fields.getString("oldId"))
        .setNewId(fields.getString("newId"))
        .build();
  }

  private static ByteString parseRefName(Parameters fields) throws HttpError {
    try {
      return fields.hasField("refBase64")
          ? ByteString.copyFrom(Base64.getDecoder().decode(fields.getString("refBase64")))
          : ByteString.copyFromUtf8(fields.getString("ref"));
    } catch (IllegalArgumentException e) {
      throw HttpError.invalidArgument("field 'refBase64' is not base64");
    }
  }
}
