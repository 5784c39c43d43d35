package dev.mover.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.mover.git.store.GitResourceStore;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import dev.mover.storage.spi.RetryableException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a fetch keeps while its client does not read is in the memory budget. */
class FetchMemoryTest {
  private final MemoryBudget budget = new MemoryBudget(1 << 30);
  @TempDir Path directory;
  private TestRepository repository;
  private ObjectId tip;

  @BeforeEach
  void pushCommit() throws IOException {
    repository = new TestRepository(directory, new GitResourceStore(budget));
    PushBuilder push = new PushBuilder();
    tip = push.addCommitOfText("text", ObjectId.zeroId());
    assertThat(repository.commitPush(push.createRef("refs/heads/main", tip).build())).isEmpty();
  }

  @AfterEach
  void checkEverythingIsReleased() {
    repository.close();
    assertThat(MemoryPool.values()).allMatch(pool -> budget.getUsedBytes(pool) == 0);
  }

  @Test
  void connectivityCheckWaitsWhileOtherChecksHoldTheirShare() throws Exception {
    MemoryAccount walks = budget.getAccount(MemoryPool.CONNECTIVITY_CHECKS);
    FutureTask<Boolean> check =
        new FutureTask<>(
            () -> {
              repository.store.verifyStructure();
              return true;
            });
    try (MemoryReservation _ = walks.reserve(walks.getMaxReservationBytes(), Deadline.NONE)) {
      Thread thread = Thread.ofPlatform().start(check);
      while (!check.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      assertThat(check).isNotDone();
    }
    assertThat(check.get()).isTrue();
  }

  /** {@code lineBytes} is the heap of the objects that one line leaves. */
  @ParameterizedTest
  @CsvSource({
    "fetch, have %040x, 80",
    "fetch, shallow %040x, 80",
    "fetch, deepen-since %d, 60",
    "ls-refs, ref-prefix %d, 88"
  })
  void requestBelowOneMebibyteIsCharged(String command, String format, int lineBytes)
      throws IOException {
    int lineCount = 8000;
    List<String> lines =
        new ArrayList<>(IntStream.range(0, lineCount).mapToObj(format::formatted).toList());
    if (command.equals("fetch")) {
      lines.addAll(List.of("want " + tip.name(), "done"));
    }

    assertThat(measureUsage(MemoryPool.FETCH_REQUESTS, encodeRequest(command, lines)))
        .isGreaterThan((long) lineCount * lineBytes);
  }

  @Test
  void requestIsRetryableWhileItsPoolIsFullAndASmallOneIsServed() throws IOException {
    List<String> haves = IntStream.range(0, 8000).mapToObj("have %040x"::formatted).toList();
    long poolBytes = budget.getMaxBytes(MemoryPool.FETCH_REQUESTS);
    budget.addUsage(MemoryPool.FETCH_REQUESTS, poolBytes);
    try {
      assertThatThrownBy(() -> repository.readResponse(encodeRequest("fetch", haves)))
          .isInstanceOf(RetryableException.class);
      assertThat(
              repository.readResponse(
                  encodeRequest("fetch", List.of("want " + tip.name(), "done"))))
          .asString(ISO_8859_1)
          .contains("PACK");
    } finally {
      budget.addUsage(MemoryPool.FETCH_REQUESTS, -poolBytes);
    }
  }

  @Test
  void longRefListingReservesItsConnectionOrIsRetryable() throws IOException {
    RequestBody request = encodeRequest("ls-refs", List.of());
    PushBuilder push = new PushBuilder();
    for (int index = 0; index < 4000; index++) {
      push.createRef("refs/heads/branch-" + index, tip);
    }
    assertThat(repository.commitPush(push.build())).isEmpty();

    assertThat(measureUsage(MemoryPool.FETCH_REQUESTS, request)).isGreaterThan(256 << 10);
    long poolBytes = budget.getMaxBytes(MemoryPool.FETCH_REQUESTS);
    budget.addUsage(MemoryPool.FETCH_REQUESTS, poolBytes);
    try {
      ByteArrayOutputStream client = new ByteArrayOutputStream();
      assertThatThrownBy(
              () ->
                  repository.store.read(
                      TestRepository.openBody(request), client, ReadFallback.NONE))
          .isInstanceOf(RetryableException.class);
      assertThat(client.size()).isZero();
      assertThat(
              repository.readResponse(
                  encodeRequest("ls-refs", List.of("ref-prefix refs/heads/main"))))
          .asString(ISO_8859_1)
          .contains("refs/heads/main");
    } finally {
      budget.addUsage(MemoryPool.FETCH_REQUESTS, -poolBytes);
    }
  }

  @Test
  void longAcknowledgmentsAreWrittenWithoutWorkingMemory() throws IOException {
    PushBuilder push = new PushBuilder();
    List<String> lines = new ArrayList<>();
    ObjectId tree = push.addObject(Constants.OBJ_TREE, new byte[0]);
    ObjectId commit = tip;
    for (int index = 0; index < 8000; index++) {
      lines.add("have " + commit.name());
      commit = push.addCommit(tree, commit);
    }
    assertThat(repository.commitPush(push.createRef("refs/heads/long", commit).build())).isEmpty();
    lines.add("want " + commit.name());
    RequestBody request = encodeRequest("fetch", lines);

    assertThat(measureUsage(MemoryPool.WORK, request)).isZero();
    assertThat(repository.readResponse(request))
        .asString(ISO_8859_1)
        .containsOnlyOnce("ACK " + tip.name())
        .containsOnlyOnce("packfile");
  }

  /** Three times the larger size exceeds the response pool. */
  @ParameterizedTest
  @ValueSource(ints = {20 << 20, 31 << 20})
  void clientHoldsOneCopyOfADecodedObjectAndNoWorkingMemory(int sizeBytes) throws IOException {
    RequestBody request = pushDeltaWithUnreachableBase(new byte[sizeBytes], 1 << 20);

    assertThat(measureUsage(MemoryPool.WORK, request)).isZero();
    assertThat(measureUsage(MemoryPool.RESPONSE_OBJECTS, request))
        .isLessThan(sizeBytes + (1L << 20));
  }

  @Test
  void decodedObjectIsSentInSlicesWhileThePoolIsHalfFull() throws IOException {
    RequestBody request = pushDeltaWithUnreachableBase(new byte[9 << 20], 9 << 20);
    String expected = removeKeepalives(repository.readResponse(request));
    long otherBytes = budget.getMaxBytes(MemoryPool.RESPONSE_OBJECTS) / 2;
    budget.addUsage(MemoryPool.RESPONSE_OBJECTS, otherBytes);
    try {
      assertThat(measureUsage(MemoryPool.RESPONSE_OBJECTS, request))
          .isLessThan(otherBytes + (4 << 20));
      assertThat(removeKeepalives(repository.readResponse(request)).equals(expected)).isTrue();
      new GitClient(directory)
          .runScript("git clone -q --bare " + repository.url + " clone; git -C clone fsck");
    } finally {
      budget.addUsage(MemoryPool.RESPONSE_OBJECTS, -otherBytes);
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void keepaliveEndsAWaitForResponseMemoryAfterADisconnect() throws IOException {
    RequestBody request = pushDeltaWithUnreachableBase(new byte[9 << 20], 1 << 20);
    ByteArrayOutputStream client =
        new ByteArrayOutputStream() {
          @Override
          public void flush() throws IOException {
            if (budget.getWaiterCount(MemoryPool.RESPONSE_OBJECTS) > 0) {
              throw new IOException("disconnected");
            }
          }
        };
    long poolBytes = budget.getMaxBytes(MemoryPool.RESPONSE_OBJECTS);
    budget.addUsage(MemoryPool.RESPONSE_OBJECTS, poolBytes);
    try {
      assertThatThrownBy(
              () ->
                  repository.store.read(
                      TestRepository.openBody(request), client, ReadFallback.NONE))
          .hasStackTraceContaining("disconnected");
    } finally {
      budget.addUsage(MemoryPool.RESPONSE_OBJECTS, -poolBytes);
    }
  }

  private RequestBody pushDeltaWithUnreachableBase(byte[] base, int randomBytes)
      throws IOException {
    Random random = new Random(1);
    for (int offset = 0; offset < randomBytes; offset++) {
      base[offset] = (byte) random.nextInt(2, 256);
    }
    PushBuilder push = new PushBuilder();
    push.addObject(OBJ_BLOB, base);
    ObjectId commit =
        push.addCommitOfBlob(push.addDelta(OBJ_BLOB, base, new byte[] {2}), ObjectId.zeroId());
    assertThat(repository.commitPush(push.createRef("refs/heads/large", commit).build())).isEmpty();
    return encodeRequest("fetch", List.of("want " + commit.name(), "done"));
  }

  private static String removeKeepalives(byte[] response) {
    return new String(response, ISO_8859_1).replace("0005\1", "");
  }

  /** Returns the highest usage of {@code pool} during a write that could wait for the client. */
  private long measureUsage(MemoryPool pool, RequestBody request) throws IOException {
    List<Long> usages = new ArrayList<>();
    repository.store.read(
        TestRepository.openBody(request),
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] source, int offset, int length) {
            usages.add(budget.getUsedBytes(pool));
          }
        },
        ReadFallback.NONE);
    return Collections.max(usages);
  }

  static RequestBody encodeRequest(String command, List<String> lines) {
    return GitRequests.encodeUploadPack(
        2,
        output -> {
          PacketLines.writeLine(output, "command=" + command);
          output.write("0001".getBytes(ISO_8859_1));
          for (String line : lines) {
            PacketLines.writeLine(output, line);
          }
          PacketLines.writeFlush(output);
        });
  }
}
