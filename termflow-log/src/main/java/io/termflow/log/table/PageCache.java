package io.termflow.log.table;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.runtime.Disk;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;

/** The memory that the rows of all tables with a primary key share. It is thread-safe. */
public final class PageCache {
  private static final String DIRECTORY = "pages";

  private final Disk disk;
  private final Reservation reservation;
  private final long capacityBytes;
  private final ObjLongConsumer<String> diskReservation;
  private final List<KeyedRows> tables = new CopyOnWriteArrayList<>();
  private final AtomicLong fileCount = new AtomicLong();

  /**
   * Deletes the page files of an earlier process, which blocks. {@code diskReservation} receives a
   * table's name and the growth of its file, and can refuse it.
   */
  public PageCache(
      Disk disk, Budget budget, long capacityBytes, ObjLongConsumer<String> diskReservation) {
    this.diskReservation = diskReservation;
    this.disk = disk;
    this.capacityBytes = capacityBytes;
    reservation = budget.createReservation("keyed_tables");
    disk.listFiles(DIRECTORY).forEach(name -> disk.deleteFile(DIRECTORY + "/" + name));
  }

  PageFile addTable(KeyedRows table) {
    tables.add(table);
    return new PageFile(
        disk,
        DIRECTORY + "/" + fileCount.incrementAndGet(),
        byteCount -> diskReservation.accept(table.getTable().name(), byteCount));
  }

  void removeTable(KeyedRows table) {
    tables.remove(table);
  }

  synchronized void addResidentBytes(long byteCount) {
    reservation.setReservedBytes(reservation.getReservedBytes() + byteCount);
  }

  boolean isFull() {
    return reservation.getReservedBytes() > capacityBytes;
  }

  /**
   * Evicts pages of the table that has most in memory, or of {@code caller} while a statement is
   * using that one. It blocks.
   */
  void evictExcess(KeyedRows caller) {
    while (isFull()) {
      KeyedRows largest = caller;
      for (KeyedRows table : tables) {
        largest = table.getResidentBytes() > largest.getResidentBytes() ? table : largest;
      }
      if (!largest.tryEvictPage() && !caller.tryEvictPage()) {
        return;
      }
    }
  }
}
