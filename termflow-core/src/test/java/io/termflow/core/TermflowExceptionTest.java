package io.termflow.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TermflowExceptionTest {
  /** The messages are those of ENOSPC, EDQUOT and EIO. */
  @ParameterizedTest
  @CsvSource({
    "No space left on device, DISK_FULL",
    "/data/segment: Disk quota exceeded, DISK_FULL",
    "Input/output error, IO_ERROR"
  })
  void classifiesAFailedWriteByItsMessage(String message, SqlState expectedState) {
    IOException failure = new IOException(message);
    assertEquals(expectedState, TermflowException.from(failure).getSqlState());
    assertEquals(
        expectedState,
        TermflowException.from(new CompletionException(new UncheckedIOException(failure)))
            .getSqlState());
  }
}
