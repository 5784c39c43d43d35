package dev.mover.bench.peers;

/** One measured value of one system. */
public record Measurement(String measure, String system, double value, String unit) {}
