package dev.mover.faults.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Migrates one source after another with {@code --follow} and then {@code --finalize}, and kills
 * both at random. {@link #runStep}, {@link #pushToSource} and {@link #useDestination} each belong
 * to one thread.
 */
final class ImportClient implements Closeable {
  private static final int MAX_FOLLOW_STEP_COUNT = 10;
  private static final Duration MAX_STEP_DURATION = Duration.ofSeconds(4);
  private static final Duration FINALIZE_TIMEOUT = Duration.ofSeconds(90);

  private final ClientContext context;
  private final ClientContext destinationContext;
  private final String namePrefix;
  private final Path directory;
  private final List<LiveImport> imports = new CopyOnWriteArrayList<>();
  private @Nullable LiveImport unfinishedImport;
  private int remainingFollowStepCount;
  private @Nullable RepositoryClient destinationClient;

  ImportClient(ClientContext context, String namePrefix, Path directory) {
    this.context = context;
    this.destinationContext = context.forkContext();
    this.namePrefix = namePrefix;
    this.directory = directory;
  }

  void runStep() throws IOException {
    LiveImport current = unfinishedImport == null ? createImport() : unfinishedImport;
    if (context.random().nextInt(5) == 0) {
      current.close();
    }
    current.startFollower();
    if (remainingFollowStepCount-- > 0) {
      context.sleepUpTo(MAX_STEP_DURATION);
    } else if (context.random().nextBoolean()) {
      finalizeImport(Duration.ofMillis(context.random().nextLong(MAX_STEP_DURATION.toMillis())));
    } else {
      finalizeImport();
    }
  }

  void finalizeImport() throws IOException {
    finalizeImport(FINALIZE_TIMEOUT);
  }

  private void finalizeImport(Duration timeout) throws IOException {
    if (unfinishedImport != null) {
      unfinishedImport.finalizeSource(timeout);
      unfinishedImport.close();
      unfinishedImport = null;
    }
  }

  void pushToSource() throws IOException {
    getCurrentImport().getSource().pushCommit();
  }

  /** Reads the destination. Once the import has begun, it also pushes other refs there. */
  void useDestination() throws IOException {
    Resource destination = getCurrentImport().getDestination();
    if (destinationClient == null || !destinationClient.getResource().equals(destination)) {
      destinationClient = new RepositoryClient(destinationContext, destination);
      destinationClient.disableLargeWrites();
    }
    destinationClient.readData();
    if (destinationClient.hasSeenRef(ImportSource.REF)) {
      destinationClient.writeData();
    }
  }

  String getCurrentName() throws IOException {
    return getCurrentImport().getDestination().name();
  }

  List<Resource> listDestinations() {
    return imports.stream().map(LiveImport::getDestination).toList();
  }

  @Override
  public void close() {
    imports.forEach(LiveImport::close);
  }

  private LiveImport getCurrentImport() throws IOException {
    if (imports.isEmpty()) {
      throw new IOException("no import below " + namePrefix + " has begun");
    }
    return imports.getLast();
  }

  private LiveImport createImport() throws IOException {
    String suffix = Integer.toString(imports.size());
    Resource destination =
        context.createResource(Resource.Kind.REPOSITORY, namePrefix + "-" + suffix);
    LiveImport created = new LiveImport(context, destination, directory.resolve(suffix));
    imports.add(created);
    unfinishedImport = created;
    remainingFollowStepCount = 1 + context.random().nextInt(MAX_FOLLOW_STEP_COUNT);
    return created;
  }
}
