package io.termflow.protocol.model;

import io.termflow.core.codec.RecordCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far a connector has copied its data. The log stores it atomically with a write, and only
 * compares it. The connector defines {@code bytes}, and numbers its layouts by {@code
 * formatVersion}.
 */
public record ConnectorPosition(int formatVersion, byte[] bytes) {
  /** The {@code formatVersion} of an encoded {@link LegacyPosition}. */
  public static final int LEGACY_VERSION = 1;

  /** Returns {@code position}, or else the one that release 9ed61b1f stored as {@code legacy}. */
  public static @Nullable ConnectorPosition migrateLegacy(
      @Nullable LegacyPosition legacy, @Nullable ConnectorPosition position) {
    return legacy == null
        ? position
        : new ConnectorPosition(LEGACY_VERSION, RecordCodec.encode(LegacyPosition.class, legacy));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ConnectorPosition position
        && formatVersion == position.formatVersion
        && Arrays.equals(bytes, position.bytes);
  }

  @Override
  public int hashCode() {
    return 31 * formatVersion + Arrays.hashCode(bytes);
  }
}
