package io.termflow.dataflow.paging;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.sun.nio.file.ExtendedOpenOption;
import io.termflow.core.TermflowException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** The designs that {@link SpillBenchmark}'s fourth argument compares with the buffer pool. */
final class AlternativeColdTiers {
  private AlternativeColdTiers() {}

  /**
   * A write-back cache of rows, in sets of four, with three quarters of the memory, over RocksDB.
   */
  static final class RocksCounters implements SpillBenchmark.Counters {
    private static final int STRIDE = SpillBenchmark.ROW_WORD_COUNT;
    private static final int SET_WORD_COUNT = 4 * STRIDE;
    private final RocksDB database;
    private final WriteOptions writeOptions;

    /** A row is its key, its counter, the time of its last use and further columns. */
    private final long[] cache;

    private long time;
    private long missCount;

    RocksCounters(String directory, long limitBytes) throws RocksDBException {
      RocksDB.loadLibrary();
      writeOptions = new WriteOptions().setDisableWAL(true);
      var tables =
          new BlockBasedTableConfig()
              .setFilterPolicy(new BloomFilter(10))
              .setBlockCache(new LRUCache(limitBytes / 32));
      database =
          RocksDB.open(
              new Options()
                  .setCreateIfMissing(true)
                  .setCompressionType(CompressionType.NO_COMPRESSION)
                  .setWriteBufferSize(limitBytes / 8)
                  .setTableFormatConfig(tables),
              directory);
      cache = new long[Math.toIntExact(limitBytes / 4 * 3 / Long.BYTES)];
    }

    @Override
    public int incrementCounters(long[] keys) {
      int newCount = 0;
      for (long key : keys) {
        int row = findRow(key);
        newCount += cache[row + 1]++ == 0 ? 1 : 0;
        cache[row + 2] = ++time;
      }
      return newCount;
    }

    @Override
    public String describeStorage() {
      return missCount + " misses";
    }

    private int findRow(long key) {
      long hash = (key ^ key >>> 31) * 0xBF58_476D_1CE4_E5B9L;
      int first =
          (int) Math.unsignedMultiplyHigh(hash, cache.length / SET_WORD_COUNT) * SET_WORD_COUNT;
      int victim = first;
      for (int row = first; row < first + SET_WORD_COUNT; row += STRIDE) {
        if (cache[row] == key && cache[row + 1] != 0) {
          return row;
        }
        victim = cache[row + 2] < cache[victim + 2] ? row : victim;
      }
      missCount++;
      try {
        if (cache[victim + 1] != 0) {
          ByteBuffer value = ByteBuffer.allocate((STRIDE - 1) * Long.BYTES);
          value.asLongBuffer().put(cache, victim + 1, STRIDE - 1);
          database.put(writeOptions, encodeKey(cache[victim]), value.array());
        }
        byte[] value = new byte[(STRIDE - 1) * Long.BYTES];
        database.get(encodeKey(key), value);
        cache[victim] = key;
        ByteBuffer.wrap(value).asLongBuffer().get(cache, victim + 1, STRIDE - 1);
        return victim;
      } catch (RocksDBException failure) {
        throw TermflowException.from(failure);
      }
    }

    private static byte[] encodeKey(long key) {
      return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
    }
  }

  /** Replaces the system calls by page faults. */
  static final class MappedFile implements SpillFile {
    private final MemorySegment mapping;

    MappedFile(FileChannel channel) throws IOException {
      mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, 4L << 30, Arena.global());
    }

    @Override
    public byte[] readBytes(long position, int length) {
      return mapping.asSlice(position, length).toArray(JAVA_BYTE);
    }

    @Override
    public void writeBytes(long position, byte[] bytes, int length) {
      MemorySegment.copy(bytes, 0, mapping, JAVA_BYTE, position, length);
    }

    @Override
    public void truncateFile(long size) {}
  }

  /** Bypasses the kernel's page cache, like a machine without free memory. */
  static final class DirectFile implements SpillFile {
    private final FileChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20).alignedSlice(4096);

    DirectFile(String directory) throws IOException {
      channel =
          FileChannel.open(
              Path.of(directory, "direct"),
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              ExtendedOpenOption.DIRECT);
    }

    @Override
    public byte[] readBytes(long position, int length) {
      byte[] bytes = new byte[length];
      try {
        channel.read(buffer.clear().limit(Math.ceilDiv(length, 4096) * 4096), position);
      } catch (IOException failure) {
        throw TermflowException.from(failure);
      }
      buffer.get(0, bytes);
      return bytes;
    }

    @Override
    public void writeBytes(long position, byte[] bytes, int length) {
      try {
        channel.write(buffer.clear().put(bytes, 0, length).flip(), position);
      } catch (IOException failure) {
        throw TermflowException.from(failure);
      }
    }

    @Override
    public void truncateFile(long size) {}
  }
}
