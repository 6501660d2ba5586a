package io.termflow.protocol.model;

/** A host's time, from a clock that has run without a step for {@code steadyMillis}. */
public record ClockReading(long timeMicros, long steadyMillis) {}
