package dev.mover.runtime.config;

import dev.mover.runtime.text.Durations;
import dev.mover.runtime.text.Sizes;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The registry of every setting, and an immutable, validated set of values for them. */
public final class Settings {
  private static final Map<String, Setting<?>> DEFINITIONS = new TreeMap<>();

  // Sweep

  public static final Setting<Duration> SWEEP_INTERVAL =
      define(
          "sweep.interval",
          "1h",
          SettingParsers::parsePositiveDuration,
          "Time between automatic sweeps.");
  public static final Setting<Duration> SWEEP_OLD_COPY_RETENTION =
      define(
          "sweep.oldCopyRetention",
          "1h",
          Durations::parse,
          "Time a move's source copy is kept after it is retired.");
  public static final Setting<Duration> SWEEP_TEMPORARY_LEASE =
      define(
          "sweep.temporaryLease",
          "10m",
          SettingParsers::parsePositiveDuration,
          "Time the snapshot of a volume export is kept after its client's last renewal.");
  public static final Setting<Duration> SWEEP_DELETED_RETENTION =
      define(
          "sweep.deletedRetention",
          "7d",
          Durations::parse,
          "Time a deleted repository or closed volume stays restorable.");
  public static final Setting<Duration> SWEEP_RESERVATION_TIMEOUT =
      define(
          "sweep.reservationTimeout",
          "30s",
          SettingParsers::parsePositiveDuration,
          "Age at which a create that has produced no copy is aborted.");

  // Moves and drains

  public static final Setting<Duration> MOVE_MAX_PAUSE =
      define(
          "move.maxPause",
          "20s",
          SettingParsers::parsePauseDuration,
          "Time after which a write pause expires; at most 20s.");
  public static final Setting<Duration> MOVE_PAUSE_BUDGET =
      define(
          "move.pauseBudget",
          "750ms",
          SettingParsers::parsePositiveDuration,
          "Time after which a move's first pause is given up and transfer rounds resume.");
  public static final Setting<Duration> DRAIN_STALL_TIMEOUT =
      define(
          "drain.stallTimeout",
          "2m",
          SettingParsers::parsePositiveDuration,
          "Time a drain's move may fail continuously before it is aborted and retried.");

  // Storage

  public static final Setting<Boolean> STORAGE_ALLOW_UNJOURNALED =
      define(
          "storage.allowUnjournaled",
          "false",
          SettingParsers::parseBoolean,
          "Whether a storage or directory node with a non-loopback address may use ext4 without a journal, where a power loss damages fsynced files.");
  public static final Setting<Long> STORAGE_RESERVED_SPACE =
      define(
          "storage.reservedSpace",
          "1GiB",
          Sizes::parse,
          "Free space kept for the log and for flushes; below it, writes and inbound moves are refused.");
  public static final Setting<Integer> STORAGE_MAX_OPEN_REPLICAS =
      define(
          "storage.maxOpenReplicas",
          "8192",
          SettingParsers::parsePositiveInteger,
          "Replicas that a storage node keeps open, besides the repositories that await a checkpoint.");
  public static final Setting<Duration> STORAGE_SHUTDOWN_TIMEOUT =
      define(
          "storage.shutdownTimeout",
          "15s",
          Durations::parse,
          "Time after SIGTERM in which clones and other reads in progress may finish.");
  public static final Setting<Duration> LEADERS_STABILITY_PERIOD =
      define(
          "leaders.stabilityPeriod",
          "20s",
          Durations::parse,
          "Time for which a leader must have led, and its successor have been healthy, before a coordinator moves the leadership; 0s disables balancing.");
  public static final Setting<Duration> SCRUB_INTERVAL =
      define(
          "scrub.interval",
          "1d",
          SettingParsers::parsePositiveDuration,
          "Time between a storage node's passes over its current copies.");

  // Replication

  public static final Setting<Long> LOG_CHECKPOINT_SIZE =
      define(
          "log.checkpointSize",
          "512MiB",
          Sizes::parse,
          "Applied log bytes that trigger a checkpoint; at most a fifth of the heap.");
  public static final Setting<Duration> LOG_CHECKPOINT_INTERVAL =
      define(
          "log.checkpointInterval",
          "3m",
          SettingParsers::parsePositiveDuration,
          "Time after which applied log entries trigger a checkpoint; up to three times as long while a drain deletes copies.");
  public static final Setting<Long> LOG_RETENTION_SIZE =
      define(
          "log.retentionSize",
          "512MiB",
          Sizes::parse,
          "Checkpointed log bytes kept for a lagging member; 16 times as many while it catches up.");
  public static final Setting<Duration> LOG_RETENTION_TIME =
      define(
          "log.retentionTime",
          "2m",
          Durations::parse,
          "Time checkpointed log entries are kept for a member that does not respond.");
  public static final Setting<Duration> LOG_LEADER_TIMEOUT =
      define(
          "log.leaderTimeout",
          "2s",
          SettingParsers::parsePositiveDuration,
          "Time after which a leader with a stalled disk is replaced. One that does not answer pings is replaced after as little as an eighth of it.");

  // Directory

  // Gateway

  public static final Setting<Duration> GATEWAY_HOLD_TIMEOUT =
      define(
          "gateway.holdTimeout",
          "20s",
          SettingParsers::parsePositiveDuration,
          "Time a git or API request waits for a pause or an election before it is refused.");

  public static final Setting<Duration> GATEWAY_VOLUME_HOLD_TIMEOUT =
      define(
          "gateway.volumeHoldTimeout",
          "2m",
          SettingParsers::parsePositiveDuration,
          "Time an NBD request waits for an unavailable namespace before it fails with EIO.");

  public static final Setting<Duration> REPAIR_REPLACE_AFTER =
      define(
          "repair.replaceAfter",
          "30m",
          Durations::parse,
          "Time after which a dead storage node is replaced with a spare; 0s disables that.");
  public static final Setting<Integer> REPAIR_MAX_REPLACEMENTS =
      define(
          "repair.maxReplacements",
          "2",
          SettingParsers::parsePositiveInteger,
          "Replacements with spares in progress in the whole cluster.");
  public static final Setting<Duration> GATEWAY_SLOW_REQUEST_THRESHOLD =
      define(
          "gateway.slowRequestThreshold",
          "1s",
          Durations::parse,
          "Duration from which a gateway logs a request with the time of each phase; 0s disables that.");
  public static final Setting<Duration> GATEWAY_WARMUP_TIMEOUT =
      define(
          "gateway.warmupTimeout",
          "20s",
          Durations::parse,
          "Maximum time after its start in which a gateway with TLS fails /readyz to warm up; 0s disables the warm-up.");
  public static final Setting<Duration> GATEWAY_SHUTDOWN_DELAY =
      define(
          "gateway.shutdownDelay",
          "2s",
          Durations::parse,
          "Time after SIGTERM in which a gateway fails /readyz but still accepts requests.");
  public static final Setting<Duration> GATEWAY_SHUTDOWN_TIMEOUT =
      define(
          "gateway.shutdownTimeout",
          "15s",
          Durations::parse,
          "Time after that delay in which HTTP requests and SSH commands in progress may finish.");
  public static final Setting<Long> GATEWAY_MAX_PUSH_SIZE =
      define(
          "gateway.maxPushSize",
          "16GiB",
          Sizes::parse,
          "Largest request body of one push, and largest LFS object.");

  public static final Setting<String> GATEWAY_PUBLIC_URL =
      define(
          "gateway.publicUrl",
          "",
          SettingParsers::parseOptionalUrl,
          "The gateways' URL for the Git LFS requests of SSH users; if empty, each gateway's own.");

  public static final Setting<String> GATEWAY_PRE_RECEIVE_URL =
      define(
          "gateway.preReceiveUrl",
          "",
          SettingParsers::parseOptionalUrl,
          "The webhook that must accept each push; none if empty.");

  public static final Setting<Duration> GATEWAY_PRE_RECEIVE_TIMEOUT =
      define(
          "gateway.preReceiveTimeout",
          "10s",
          SettingParsers::parsePositiveDuration,
          "Time after which a push is refused if the pre-receive webhook has not answered.");

  public static final Setting<String> GATEWAY_PRE_RECEIVE_SECRET_FILE =
      define(
          "gateway.preReceiveSecretFile",
          "",
          text -> text,
          "Absolute path of the key that signs the requests to the pre-receive webhook; none if empty.");

  public static final Setting<Long> GATEWAY_MAX_SPOOL_SIZE =
      define(
          "gateway.maxSpoolSize",
          "64GiB",
          Sizes::parse,
          "Disk space that one gateway uses for git requests and responses in progress.");

  public static final Setting<Integer> GATEWAY_MAX_REQUESTS =
      define(
          "gateway.maxRequests",
          "16384",
          SettingParsers::parsePositiveInteger,
          "Git requests in progress on one gateway; one namespace may use half, and one repository a quarter.");

  // Security
  public static final Setting<Boolean> SECURITY_ALLOW_PLAINTEXT =
      define(
          "security.allowPlaintext",
          "false",
          SettingParsers::parseBoolean,
          "Whether a node without tlsDirectory may use non-loopback addresses.");

  // Git

  // Volumes

  /** Stored configurations may still name these. They have no effect. */
  private static final Set<String> OBSOLETE_KEYS =
      Set.of("drain.commitLatencyTarget", "scrub.maxBandwidth", "storage.logSyncTarget");

  /** Every setting at its default. Declared after the definitions, which it reads. */
  public static final Settings DEFAULTS = parse(Map.of());

  private final SortedMap<String, String> overrides;
  private final Map<String, Object> values = new HashMap<>();

  private Settings(Map<String, String> overrides) {
    this.overrides = Collections.unmodifiableSortedMap(new TreeMap<>(overrides));
    DEFINITIONS.forEach(
        (key, setting) ->
            values.put(
                key,
                setting.parse(String.valueOf(overrides.getOrDefault(key, setting.defaultText())))));
  }

  /**
   * Applies {@code overrides} to the defaults.
   *
   * @throws IllegalArgumentException naming the key, if it is unknown or its value is invalid
   */
  public static Settings parse(Map<String, String> overrides) {
    for (String key : overrides.keySet()) {
      if (!DEFINITIONS.containsKey(key) && !OBSOLETE_KEYS.contains(key)) {
        throw new IllegalArgumentException(
            "unknown setting '"
                + key
                + "'; valid keys are "
                + String.join(", ", DEFINITIONS.keySet()));
      }
    }
    return new Settings(overrides);
  }

  /** Returns every definition, sorted by key. */
  public static List<Setting<?>> getDefinitions() {
    return List.copyOf(DEFINITIONS.values());
  }

  @SuppressWarnings("unchecked") // The value was produced by the parser of the same definition.
  public <T> T get(Setting<T> setting) {
    return (T) Objects.requireNonNull(values.get(setting.key()), setting.key());
  }

  /** Returns a copy in which {@code key} has the value {@code text}. */
  public Settings with(String key, String text) {
    Map<String, String> merged = new HashMap<>(overrides);
    merged.put(key, text);
    return parse(merged);
  }

  /** Returns the explicitly configured values as text, sorted by key. */
  public Map<String, String> getOverrides() {
    return overrides;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Settings settings && values.equals(settings.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  @Override
  public String toString() {
    return overrides.toString();
  }

  private static <T> Setting<T> define(
      String key, String defaultText, Function<String, T> parser, String description) {
    Setting<T> setting = new Setting<>(key, defaultText, description, parser);
    if (DEFINITIONS.put(key, setting) != null) {
      throw new IllegalStateException("setting " + key + " is defined twice");
    }
    return setting;
  }
}
