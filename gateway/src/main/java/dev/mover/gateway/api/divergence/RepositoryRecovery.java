package dev.mover.gateway.api.divergence;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.refs.RefDigests;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.Digest;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcCall;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.ResourceAccess;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Saves a replica's differing refs with an ordinary atomic push to the current repository, so they
 * are checked for connectivity and replicated like any other write. Repeating it changes nothing.
 *
 * <p>Only the digest of the sealed refs is recorded. The baseline is therefore a replica that still
 * has that digest or, failing that, the current repository.
 *
 * @param baselineRefs values by ref name, which is a binary string
 */
record RepositoryRecovery(
    DivergedCopy copy, Router router, String baseline, Map<String, String> baselineRefs)
    implements ReplicaRecovery {
  private static final Author AUTHOR =
      Author.newBuilder().setSubject("move resolve").setIsAdmin(true).setSkipsPolicy(true).build();
  private static final String DELIMITER_PACKET = "0001";

  /** Fewer only make the pack larger. */
  private static final int MAX_HAVE_COUNT = 10_000;

  private static final Duration TRANSFER_ALLOWANCE = Duration.ofHours(1);
  private static final Pattern ADVERTISED_REF = Pattern.compile("([0-9a-f]{40}) (refs/[^\0]+)");

  static RepositoryRecovery loadBaseline(DivergedCopy copy, Router router) throws IOException {
    for (ReplicaReport replica : copy.getReports()) {
      Map<String, String> refs = findSealedRefs(copy, replica);
      if (refs != null) {
        return new RepositoryRecovery(
            copy, router, "the sealed refs, read from " + replica.getNodeId(), refs);
      }
    }
    try {
      return new RepositoryRecovery(
          copy,
          router,
          "the current repository, since no replica has the sealed refs; later pushes appear too",
          readCurrentRefs(router, copy.move().getResourceId()));
    } catch (AccessException e) {
      if (e.getReason() != FailureReason.NOT_FOUND) {
        throw e;
      }
      return new RepositoryRecovery(
          copy,
          router,
          "nothing, since no replica has the sealed refs and the repository is deleted",
          Map.of());
    }
  }

  @Override
  public String describeBaseline() {
    return baseline;
  }

  @Override
  public void compareReplica(ReplicaReport replica, DiffView.Builder diff) throws IOException {
    Map<String, String> refs =
        readRefs(copy, replica, problem -> diff.addProblem(replica, problem));
    for (String name : Sets.union(refs.keySet(), baselineRefs.keySet())) {
      if (!Objects.equals(refs.get(name), baselineRefs.get(name))) {
        diff.addRef(
            new DiffView.RefView(
                replica.getNodeId(),
                PacketLines.decodeText(name),
                refs.get(name),
                baselineRefs.get(name)));
      }
    }
  }

  @Override
  public Optional<SavedView> saveReplica(ReplicaReport replica) throws IOException {
    Map<String, String> refs = readRefs(copy, replica, _ -> {});
    refs.entrySet()
        .removeIf(
            ref ->
                !ObjectId.isId(ref.getValue())
                    || ref.getValue().equals(baselineRefs.get(ref.getKey())));
    if (refs.isEmpty()) {
      return Optional.empty();
    }
    String prefix = "refs/diverged/" + copy.computeFingerprint() + "/" + replica.getNodeId() + "/";
    try {
      pushRefs(replica, prefix, refs, ByteString.EMPTY);
    } catch (HttpError _) {
      // A prune may have dropped what the refs reach. Any other refusal is repeated.
      pushRefs(replica, prefix, refs, negotiateSelection(refs.values()));
    }
    return Optional.of(new SavedView(replica.getNodeId(), prefix + "*"));
  }

  /**
   * With an empty {@code selection}, it sends only the objects that other programs have written.
   */
  private void pushRefs(
      ReplicaReport replica, String prefix, Map<String, String> refs, ByteString selection)
      throws IOException {
    ByteString outcome =
        sendPush(
            output -> {
              writeCommands(prefix, refs, output);
              try (RpcCall<Empty> export =
                  selection.isEmpty()
                      ? copy.openExport(replica)
                      : copy.openExport(replica, selection)) {
                export.getResponseBody().transferTo(output);
              }
            });
    if (!outcome.isEmpty()) {
      throw HttpError.refused(
          "the refs of node "
              + replica.getNodeId()
              + " cannot be saved, so the old copy is kept: "
              + PushOutcome.parseFrom(outcome).getRejectionsList().stream()
                  .map(PushOutcome.Rejection::getReason)
                  .toList());
    }
  }

  /** Returns a "want" line for each of {@code ids}, and a "have" for each stored baseline value. */
  private ByteString negotiateSelection(Collection<String> ids) throws IOException {
    List<String> haves =
        baselineRefs.values().stream()
            .filter(ObjectId::isId)
            .distinct()
            .limit(MAX_HAVE_COUNT)
            .toList();
    ResourceAccess.RequestBody fetch =
        output -> {
          PacketLines.writeLine(output, "command=fetch");
          output.write(DELIMITER_PACKET.getBytes(ISO_8859_1));
          PacketLines.writeLine(output, "wait-for-done");
          for (String id : haves) {
            PacketLines.writeLine(output, "have " + id);
          }
          PacketLines.writeFlush(output);
        };
    StringBuilder selection = new StringBuilder();
    Set.copyOf(ids).forEach(id -> selection.append("want ").append(id).append('\n'));
    try (InputStream response =
        new BufferedInputStream(
            router.read(
                copy.move().getResourceId(),
                0,
                GitRequests.encodeUploadPack(2, /* showsHiddenRefs= */ true, fetch)))) {
      for (String line; (line = PacketLines.readLine(response)) != null; ) {
        if (line.startsWith("ACK ")) {
          selection.append(line.replace("ACK ", "have ")).append('\n');
        }
      }
    } catch (AccessException e) {
      throw translateFailure(e);
    }
    return ByteString.copyFrom(selection.toString(), ISO_8859_1);
  }

  /** Returns null unless {@code replica} has the sealed refs, whatever else it holds. */
  private static @Nullable Map<String, String> findSealedRefs(
      DivergedCopy copy, ReplicaReport replica) throws IOException {
    if (!DivergedCopy.hasFiles(replica)) {
      return null;
    }
    Map<String, String> refs;
    List<Digest> metadataDigests = new ArrayList<>();
    try {
      refs = readRefs(copy, replica, _ -> {}, metadataDigests::add);
    } catch (RpcException e) {
      // The comparison of this replica reports the failure.
      return null;
    }
    // The digest covers no dangling object and no ref outside refs/, so the move did not carry
    // them.
    refs.keySet()
        .removeIf(name -> !name.startsWith(Constants.R_REFS) && !name.equals(Constants.HEAD));
    Digest digest = metadataDigests.stream().reduce(Digest.EMPTY, Digest::plus);
    for (Map.Entry<String, String> ref : refs.entrySet()) {
      digest =
          digest.plus(
              ObjectId.isId(ref.getValue())
                  ? RefDigests.hashRef(ref.getKey(), ObjectId.fromString(ref.getValue()))
                  : RefDigests.hashHead(
                      PacketLines.encodeText(ref.getValue().substring("ref: ".length()))));
    }
    return copy.matchesSeal(replica)
            || digest.toBytes().equals(copy.inspection().getRecord().getDigest())
        ? refs
        : null;
  }

  private ByteString sendPush(ResourceAccess.RequestBody body) throws IOException {
    try {
      return router.writeWithAllowance(
          copy.move().getResourceId(), GitRequests.encodePush(AUTHOR, body), TRANSFER_ALLOWANCE);
    } catch (AccessException e) {
      throw translateFailure(e);
    }
  }

  private IOException translateFailure(AccessException e) {
    return switch (e.getReason()) {
      case NOT_FOUND ->
          HttpError.refused(
              "repository "
                  + copy.move().getResourceName()
                  + " is deleted; restore it, or import a replica's path under a new name and discard the old copy");
      case INVALID ->
          HttpError.refused(
              "the objects cannot be saved, so the old copy is kept: " + e.getMessage());
      case FENCED, UNAVAILABLE, NO_SPACE, UNKNOWN_OUTCOME -> e;
    };
  }

  private static void writeCommands(String prefix, Map<String, String> refs, OutputStream output)
      throws IOException {
    PushRequest.writeAtomicCommands(
        Iterables.transform(
            refs.entrySet(),
            ref ->
                new PushRequest.Command(
                    ObjectId.zeroId(), ObjectId.fromString(ref.getValue()), prefix + ref.getKey())),
        output);
  }

  private static Map<String, String> readRefs(
      DivergedCopy copy, ReplicaReport replica, Consumer<String> problems) throws IOException {
    return readRefs(copy, replica, problems, _ -> {});
  }

  private static Map<String, String> readRefs(
      DivergedCopy copy,
      ReplicaReport replica,
      Consumer<String> problems,
      Consumer<Digest> metadataDigest)
      throws IOException {
    Map<String, String> refs = new TreeMap<>();
    copy.listEntries(
        replica,
        entry -> {
          if (!entry.getMetadataDigest().isEmpty()) {
            metadataDigest.accept(Digest.fromBytes(entry.getMetadataDigest()));
          }
          if (entry.getProblem().isEmpty()) {
            refs.put(entry.getRefName().toString(ISO_8859_1), entry.getRefValue());
          } else {
            problems.accept(entry.getProblem());
          }
        });
    return refs;
  }

  private static Map<String, String> readCurrentRefs(Router router, String resourceId)
      throws IOException {
    Map<String, String> refs = new TreeMap<>();
    try (InputStream advertisement =
        new BufferedInputStream(
            router.read(
                resourceId,
                0,
                GitRequests.encodeReceivePackAdvertisement(/* showsHiddenRefs= */ true)))) {
      // The service line and the refs each end with a flush packet.
      for (int section = 0; section < 2; section++) {
        for (String line; (line = PacketLines.readLine(advertisement)) != null; ) {
          Matcher ref = ADVERTISED_REF.matcher(line);
          if (ref.lookingAt()) {
            refs.put(ref.group(2), ref.group(1));
          }
        }
      }
    }
    try (InputStream head = router.read(resourceId, 0, GitRequests.encodeGetHead())) {
      refs.put(Constants.HEAD, "ref: " + new String(head.readAllBytes(), UTF_8));
    }
    return refs;
  }
}
