package dev.mover.protocol.plan;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import java.util.Map;

/**
 * What a coordinator knows when it has finished a move.
 *
 * @param resource as of the last reply of the directory, or the default instance without one
 * @param records the copies' records that replies have carried
 */
public record MoveOutcome(
    MoveRecord move, ResourceRecord resource, Map<Route, CopyRecord> records) {}
