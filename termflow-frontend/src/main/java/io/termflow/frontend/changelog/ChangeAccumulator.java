package io.termflow.frontend.changelog;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.dataflow.state.Partitioner;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds up any amount of weighted rows. What exceeds its memory goes to a temporary file, in shares
 * by the hash of the key, and each share is then added up by itself.
 */
final class ChangeAccumulator implements AutoCloseable {
  private static final int SHARE_BITS = 4;
  private static final int SHARE_COUNT = 1 << SHARE_BITS;

  /** Changes that still exceed the memory are a few huge rows. */
  private static final int MAX_DEPTH = 5;

  /** {@code reserveBytes} receives the current size before the accumulator goes on. */
  record Settings(
      List<DataType> types,
      List<Integer> keyIndexes,
      Path directory,
      long maxBytes,
      LongConsumer reserveBytes) {}

  private record Extent(long position, int length) {}

  private final Settings settings;
  private final int depth;
  private final List<List<Extent>> extentsByShare = new ArrayList<>();
  private NetChanges changes;
  private @Nullable FileChannel file;

  ChangeAccumulator(Settings settings) {
    this(settings, 0);
  }

  private ChangeAccumulator(Settings settings, int depth) {
    this.settings = settings;
    this.depth = depth;
    changes = new NetChanges(settings.types());
  }

  void addBatch(Batch batch) {
    settings.reserveBytes().accept(changes.getMemoryBytes() + batch.estimateBytes());
    changes.addBatch(batch);
    changes.collectGarbage();
    settings.reserveBytes().accept(changes.getMemoryBytes());
    if (changes.getMemoryBytes() > settings.maxBytes() && depth < MAX_DEPTH) {
      spillChanges();
    }
  }

  /**
   * The rows of a key are in one call of {@code consumer}, which may copy them twice. A huge row is
   * also copied into a request.
   */
  void emitShares(Consumer<NetChanges> consumer) {
    if (file == null) {
      long byteCount = changes.getMemoryBytes();
      settings.reserveBytes().accept((byteCount > settings.maxBytes() ? 4 : 3) * byteCount);
      consumer.accept(changes);
      return;
    }
    spillChanges();
    for (List<Extent> extents : extentsByShare) {
      try (ChangeAccumulator share = new ChangeAccumulator(settings, depth + 1)) {
        extents.forEach(extent -> share.addBatch(readBatch(extent)));
        share.emitShares(consumer);
      }
    }
  }

  private void spillChanges() {
    changes.emitBatches(this::writeBatch);
    changes = new NetChanges(settings.types());
    settings.reserveBytes().accept(0);
  }

  private void writeBatch(Batch batch) {
    long[] hashes = Partitioner.hashRows(batch, settings.keyIndexes());
    int[] shares = new int[batch.rowCount()];
    Arrays.setAll(
        shares,
        row -> (int) (hashes[row] >>> (Long.SIZE - SHARE_BITS * (depth + 1))) % SHARE_COUNT);
    int[] rows = new int[batch.rowCount()];
    try {
      FileChannel output = file == null ? createFile() : file;
      for (int share = 0; share < SHARE_COUNT; share++) {
        int rowCount = Partitioner.selectRows(shares, share, rows);
        if (rowCount > 0) {
          ByteBuffer bytes =
              ByteBuffer.wrap(RecordCodec.encode(Batch.class, batch.gather(rows, rowCount)));
          extentsByShare.get(share).add(new Extent(output.position(), bytes.remaining()));
          while (bytes.hasRemaining()) {
            output.write(bytes);
          }
        }
      }
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
  }

  private FileChannel createFile() throws IOException {
    for (int share = 0; share < SHARE_COUNT; share++) {
      extentsByShare.add(new ArrayList<>());
    }
    file =
        FileChannel.open(
            Files.createTempFile(settings.directory(), "changes-", ""),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    return file;
  }

  private Batch readBatch(Extent extent) {
    ByteBuffer bytes = ByteBuffer.allocate(extent.length());
    try {
      while (bytes.hasRemaining()) {
        if (requireNonNull(file).read(bytes, extent.position() + bytes.position()) < 0) {
          throw new EOFException("the file of spilled changes ends before " + extent);
        }
      }
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
    return RecordCodec.decode(Batch.class, bytes.array());
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
  }
}
