package dev.mover.runtime;

import java.nio.file.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** A temporary trace of cutovers. */
public final class Trace {
  private static final ConcurrentHashMap<String, AtomicInteger> ACTIVE = new ConcurrentHashMap<>();
  private record Event(String id, java.time.Instant time, String name) {}
  private static final ConcurrentLinkedQueue<Event> EVENTS = new ConcurrentLinkedQueue<>();
  static {
    Thread.ofPlatform().daemon().start(() -> {
      try {
        while (true) {
          Thread.sleep(500);
          StringBuilder text = new StringBuilder();
          for (Event e; (e = EVENTS.poll()) != null; ) text.append(e.id).append(' ').append(e.time.getEpochSecond() * 1000000 + e.time.getNano() / 1000).append(' ').append(e.name).append('\n');
          if (text.length() > 0) Files.writeString(Path.of("/var/tmp/cutover-trace/" + ProcessHandle.current().pid()), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
      } catch (Exception e) {}
    });
  }
  public static void begin(String id, String name) { ACTIVE.computeIfAbsent(id, _ -> new AtomicInteger()); add(id, name); }
  public static void add(String id, String name) {
    AtomicInteger count = ACTIVE.get(id);
    if (count != null && count.incrementAndGet() < 60) EVENTS.add(new Event(id, java.time.Instant.now(), name));
  }
}
