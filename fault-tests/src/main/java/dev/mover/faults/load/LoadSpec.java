package dev.mover.faults.load;

import java.time.Duration;

/**
 * The size of a {@link Workload}.
 *
 * @param thinkTime the longest delay between two writes of a client
 * @param coldResourceCount the number of additional resources that share a few clients, so that a
 *     drain moves both idle and busy copies
 * @param coldResourcesPerClient the number of those resources that share one client
 * @param importCount the number of live imports at a time
 */
public record LoadSpec(
    Duration thinkTime, int coldResourceCount, int coldResourcesPerClient, int importCount) {}
