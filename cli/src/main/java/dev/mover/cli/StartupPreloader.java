package dev.mover.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.cluster.LocalCluster;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;

/** Initializes libraries on other threads while picocli builds its model. */
final class StartupPreloader {
  private final List<Thread> threads = new ArrayList<>();

  StartupPreloader(List<String> arguments) {
    startThread(StartupPreloader::generateAnnotationProxies);
    startThread(LocalCluster::preloadJsonReaders);
    if (arguments.containsAll(List.of("cluster", "status"))) {
      startThread(LocalCluster::preloadProbeClasses);
    }
  }

  /** Must precede the command, because concurrent class initialization can deadlock. */
  void awaitCompletion() {
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void startThread(Runnable task) {
    threads.add(Thread.ofPlatform().name("preloader").start(task));
  }

  private static void generateAnnotationProxies() {
    for (Class<?> type : List.of(MoverCommand.class, GlobalOptions.class, CommandSupport.class)) {
      var _ = type.getAnnotations();
      for (Field field : type.getDeclaredFields()) {
        var _ = field.getAnnotations();
      }
    }
  }
}
