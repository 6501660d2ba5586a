package io.termflow.worker.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.paging.SpillFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Keeps spilled blocks in RocksDB, compressed and keyed by position. It is the alternative that
 * journal/state-larger-than-memory.md compares with {@link DiskSpillFile}, and ignores the disk
 * budget.
 */
public final class RocksSpillFile implements SpillFile {
  private static final int BLOCK_BYTES = 4096;

  private final RocksDB database;
  private final WriteOptions writeOptions;

  public RocksSpillFile(Path directory) {
    RocksDB.loadLibrary();
    writeOptions = new WriteOptions().setDisableWAL(true);
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(32 << 20)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setFilterPolicy(new BloomFilter(10))
                    .setBlockCache(new LRUCache(8 << 20)));
    try {
      RocksDB.destroyDB(directory.toString(), options);
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException failure) {
      throw convertFailure(failure);
    }
  }

  @Override
  public byte[] readBytes(long position, int length) {
    byte[] bytes = new byte[length];
    try {
      for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
        database.get(
            encodeKey(position + offset),
            0,
            Long.BYTES,
            bytes,
            offset,
            Math.min(BLOCK_BYTES, length - offset));
      }
    } catch (RocksDBException failure) {
      throw convertFailure(failure);
    }
    return bytes;
  }

  @Override
  public void writeBytes(long position, byte[] bytes, int length) {
    try {
      for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
        database.put(
            writeOptions, encodeKey(position + offset), 0, Long.BYTES, bytes, offset, BLOCK_BYTES);
      }
    } catch (RocksDBException failure) {
      throw convertFailure(failure);
    }
  }

  @Override
  public void truncateFile(long size) {
    try {
      database.deleteRange(writeOptions, encodeKey(size), encodeKey(Long.MAX_VALUE));
    } catch (RocksDBException failure) {
      throw convertFailure(failure);
    }
  }

  private static byte[] encodeKey(long position) {
    return ByteBuffer.allocate(Long.BYTES).putLong(position).array();
  }

  private static TermflowException convertFailure(RocksDBException failure) {
    return new TermflowException(
        SqlState.IO_ERROR, "RocksDB failed: " + failure.getMessage(), failure);
  }
}
