package dev.mover.cli;

import org.eclipse.jgit.lib.ConfigConstants;
import org.eclipse.jgit.lib.StoredConfig;
import org.eclipse.jgit.storage.file.WindowCacheConfig;
import org.eclipse.jgit.util.SystemReader;
import org.jspecify.annotations.Nullable;

/**
 * Isolates JGit from the user's git configuration. By default JGit also runs the git executable,
 * and measures the timestamp resolution for seconds by writing files into the source repository,
 * which an import must not modify.
 */
public final class JGitEnvironment extends SystemReader.Delegate {
  private final StoredConfig userConfig = new FixedConfig();

  private JGitEnvironment() {
    super(SystemReader.getInstance());
    // An import can copy a whole pack only without this index. A repository's own value wins.
    userConfig.setBoolean(
        ConfigConstants.CONFIG_CORE_SECTION,
        null,
        ConfigConstants.CONFIG_KEY_MULTIPACKINDEX,
        false);
  }

  public static void isolateConfiguration() {
    SystemReader.setInstance(new JGitEnvironment());
  }

  /** Also sizes the caches for reading local repositories. */
  public static void configureForImport() {
    isolateConfiguration();
    WindowCacheConfig cache = new WindowCacheConfig();
    cache.setPackedGitLimit(Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 8));
    cache.setPackedGitWindowSize(128 << 10);
    cache.setDeltaBaseCacheLimit(64 << 20);
    cache.setExposeStatsViaJmx(false);
    cache.install();
  }

  /**
   * Also selects the JDK's SHA-1, which uses the processor's instructions. JGit's own detects
   * collisions at a tenth of the speed, and a storage node has done that for every pushed object.
   */
  public static void configureForExport() {
    System.setProperty("org.eclipse.jgit.util.sha1.implementation", "jdkNative");
    configureForImport();
  }

  @Override
  public StoredConfig getUserConfig() {
    return userConfig;
  }

  @Override
  public StoredConfig getSystemConfig() {
    return userConfig;
  }

  private static final class FixedConfig extends StoredConfig {
    @Override
    public @Nullable String getString(String section, String subsection, String name) {
      // The coarsest resolution of any file system is always safe.
      return section.equals(ConfigConstants.CONFIG_FILESYSTEM_SECTION) ? "2 seconds" : null;
    }

    @Override
    public void load() {}

    @Override
    public void save() {}
  }
}
