package io.termflow.frontend.statement;

import org.jspecify.annotations.Nullable;

/** A parameter value as the client sent it; {@code bytes} is null for NULL. */
public record RawParameter(byte @Nullable [] bytes, boolean isBinary) {}
