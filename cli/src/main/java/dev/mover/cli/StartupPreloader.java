package dev.mover.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.NodeStatus;
import dev.mover.cli.output.Output;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Initializes libraries on other threads while picocli builds its model. */
final class StartupPreloader {
  private final List<Thread> threads = new ArrayList<>();

  StartupPreloader(List<String> arguments) {
    startThread(StartupPreloader::generateAnnotationProxies);
    if (arguments.containsAll(List.of("cluster", "status"))) {
      startThread(
          () -> {
            LocalCluster.preloadJsonReaders();
            Output.preloadWriter(NodeStatus.class);
          });
      startThread(LocalCluster::preloadProbeClasses);
      startThread(LoggerFactory::getILoggerFactory);
    } else {
      startThread(LocalCluster::preloadJsonReaders);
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
