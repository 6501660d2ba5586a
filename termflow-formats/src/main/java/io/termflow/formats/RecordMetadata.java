package io.termflow.formats;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the columns with METADATA FROM read from one record of a topic. */
public interface RecordMetadata {
  record Header(String name, @Nullable ByteBuffer value) {}

  int getPartition();

  long getOffset();

  /** Returns a negative number for a record without a timestamp. */
  long getTimestampMillis();

  /** Returns the key as the producer sent it, without a schema id from a header. */
  @Nullable ByteBuffer getRawKey();

  /** Like {@link #getRawKey}, for the value. */
  @Nullable ByteBuffer getRawValue();

  List<Header> listHeaders();
}
