package dev.mover.cli.importer;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The options that apply to each repository.
 *
 * @param stageBytes the approximate size of one push; a larger repository is first sent in stages
 * @param stateDirectory holds the baselines
 * @param adopt whether a destination without a baseline may be fast-forwarded
 * @param finalStep null if the source stays writable
 */
public record ImportOptions(
    @Nullable String namespace,
    long stageBytes,
    Path stateDirectory,
    boolean adopt,
    @Nullable FinalStep finalStep) {
  /** {@code publicUrl} is the base of the URL that the source's refusal names. */
  public record FinalStep(URI publicUrl, Duration blockTimeout) {}
}
