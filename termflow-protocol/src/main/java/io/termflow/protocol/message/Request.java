package io.termflow.protocol.message;

/** Marks a {@link Message} that is answered with an {@code R} or an error. */
public interface Request<R extends Message> {}
