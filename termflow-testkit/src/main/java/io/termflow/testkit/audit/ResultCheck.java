package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.Read;
import io.termflow.testkit.audit.Event.ReadKind;
import io.termflow.testkit.audit.Event.TableScan;
import io.termflow.testkit.audit.Event.View;
import io.termflow.testkit.audit.Report.Rule;
import io.termflow.testkit.audit.WriteCheck.LoggedWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks every result against the model (P1, P2, P6), and the epochs against real time (P3). */
final class ResultCheck {
  /** An epoch of a view, as a subscriber or a dependent view received it. */
  private record IndirectRead(String reader, long endMicros, long epoch, String rows) {}

  private final History history;
  private final Map<String, List<LoggedWrite>> partitions;
  private final Report report;

  /** Per partition, the highest offset that had been acknowledged at each time. */
  private final Map<String, NavigableMap<Long, Long>> acknowledgedOffsets = new TreeMap<>();

  ResultCheck(History history, WriteCheck writes, Report report) {
    this.history = history;
    this.report = report;
    partitions = writes.getPartitions();
    partitions.forEach(
        (partition, logged) -> {
          NavigableMap<Long, Long> offsets = new TreeMap<>();
          logged.forEach(
              write -> raiseBound(offsets, write.acknowledgedMicros(), write.endOffset()));
          acknowledgedOffsets.put(partition, offsets);
        });
  }

  void checkResults() {
    Map<String, List<Read>> reads =
        history.listEvents(Read.class).stream().collect(Collectors.groupingBy(Read::view));
    Map<String, List<IndirectRead>> indirectReads = listSubscribedEpochs();
    for (Event.DependentView view : history.listEvents(Event.DependentView.class)) {
      List<Read> viewReads = reads.getOrDefault(view.name(), List.of());
      NavigableMap<Long, Read> epochs = indexEpochs(viewReads);
      checkOrder(viewReads, epochs, List.of());
      for (Read read : epochs.values()) {
        long inputEpoch = parseOffsets(read).getOrDefault(view.input() + ":0", -1L);
        indirectReads
            .computeIfAbsent(view.input(), _ -> new ArrayList<>())
            .add(new IndirectRead("dependent view", read.endMicros(), inputEpoch, read.rows()));
      }
    }
    for (View view : history.listEvents(View.class)) {
      List<Read> viewReads = reads.getOrDefault(view.name(), List.of());
      List<IndirectRead> viewIndirectReads = indirectReads.getOrDefault(view.name(), List.of());
      NavigableMap<Long, Read> epochs = indexEpochs(viewReads);
      compareWithModel(view, epochs);
      compareIndirectReads(viewIndirectReads, epochs);
      checkOrder(viewReads, epochs, viewIndirectReads);
      viewReads.stream()
          .filter(read -> read.kind() == ReadKind.FRESH)
          .forEach(read -> checkFreshness(view, read));
    }
    for (TableScan scan : history.listEvents(TableScan.class)) {
      var model = new Model(scan.shape());
      partitions
          .values()
          .forEach(writes -> writes.forEach(logged -> model.applyWrite(logged.write())));
      report.addCount("table scans compared", 1);
      if (!scan.rows().equals(model.computeRows(0))) {
        report.addViolation(
            Rule.P6_LOST_OR_REPEATED, 0, scan + " differs from " + model.computeRows(0));
      }
    }
  }

  /** Returns the subscriber's epochs by view, and checks that they rise. */
  private Map<String, List<IndirectRead>> listSubscribedEpochs() {
    Map<String, List<IndirectRead>> readsByView = new HashMap<>();
    for (Event.SubscribedEpoch event : history.listEvents(Event.SubscribedEpoch.class)) {
      List<IndirectRead> reads = readsByView.computeIfAbsent(event.view(), _ -> new ArrayList<>());
      if (!reads.isEmpty() && event.epoch() <= reads.getLast().epoch()) {
        report.addViolation(
            Rule.P3_EPOCH_DECREASED, event.endMicros(), event + " follows " + reads.getLast());
      }
      reads.add(new IndirectRead("subscriber", event.endMicros(), event.epoch(), event.rows()));
    }
    return readsByView;
  }

  private void compareIndirectReads(List<IndirectRead> reads, NavigableMap<Long, Read> epochs) {
    for (IndirectRead read : reads) {
      Read expected = epochs.get(read.epoch());
      report.addCount(
          read.reader()
              + (expected == null ? " epochs not observed otherwise" : " epochs compared"),
          1);
      if (expected != null && !expected.rows().equals(read.rows())) {
        report.addViolation(
            Rule.P1_WRONG_RESULT, read.endMicros(), read + " differs from " + expected);
      }
    }
  }

  /** Returns the first read of each observed epoch, and checks that the others equal it. */
  private NavigableMap<Long, Read> indexEpochs(List<Read> reads) {
    NavigableMap<Long, Read> epochs = new TreeMap<>();
    for (Read read :
        reads.stream()
            .filter(read -> read.kind() != ReadKind.PLAIN)
            .sorted(Comparator.comparingLong(Read::endMicros))
            .toList()) {
      report.addCount("pinned reads compared", 1);
      Read first = epochs.computeIfAbsent(read.epoch(), _ -> read);
      if (!first.offsets().equals(read.offsets())
          || first.epochSecond() != read.epochSecond()
          || !first.rows().equals(read.rows())) {
        report.addViolation(
            Rule.P1_EPOCH_REDEFINED, read.endMicros(), read + " differs from " + first);
      }
      if (!read.repeatedRows().equals(ReadClient.SAME_ROWS)) {
        report.addViolation(Rule.P3_PIN_CHANGED, read.endMicros(), read.toString());
      }
    }
    Read previous = null;
    for (Read read : epochs.values()) {
      if (previous != null && isBehind(read, previous)) {
        report.addViolation(
            Rule.P3_EPOCH_DECREASED, read.endMicros(), read + " is behind " + previous);
      }
      previous = read;
    }
    return epochs;
  }

  private void compareWithModel(View view, NavigableMap<Long, Read> epochs) {
    var model = new Model(view.shape());
    Map<String, Integer> appliedCounts = new HashMap<>();
    for (Read read : epochs.values()) {
      parseOffsets(read)
          .forEach(
              (partition, endOffset) ->
                  appliedCounts.put(
                      partition,
                      applyWrites(
                          model,
                          read,
                          partition,
                          appliedCounts.getOrDefault(partition, 0),
                          endOffset)));
      String expectedRows = model.computeRows(read.epochSecond());
      report.addCount("epochs compared with the model", 1);
      if (!expectedRows.equals(read.rows())) {
        report.addViolation(
            Rule.P1_WRONG_RESULT, read.endMicros(), read + " differs from " + expectedRows);
      }
    }
  }

  private static boolean isBehind(Read read, Read previous) {
    Map<String, Long> offsets = parseOffsets(read);
    return read.epochSecond() < previous.epochSecond()
        || parseOffsets(previous).entrySet().stream()
            .anyMatch(entry -> offsets.getOrDefault(entry.getKey(), -1L) < entry.getValue());
  }

  /**
   * Applies the writes from index {@code firstIndex} up to {@code endOffset}, and returns the next
   * index.
   */
  private int applyWrites(
      Model model, Read read, String partition, int firstIndex, long endOffset) {
    List<LoggedWrite> writes = partitions.getOrDefault(partition, List.of());
    int index = firstIndex;
    for (; index < writes.size() && writes.get(index).endOffset() <= endOffset; index++) {
      Event.Write write = writes.get(index).write();
      model.applyWrite(write);
      // A keyed statement that changes no row reports the offset of an earlier one.
      if (!write.kind().isKeyed() && write.startMicros() > read.endMicros()) {
        report.addViolation(
            Rule.P6_LOST_OR_REPEATED,
            read.endMicros(),
            read + " contains the offsets of the later " + write);
      }
    }
    if (endOffset != (index == 0 ? 0 : writes.get(index - 1).endOffset())) {
      report.addViolation(
          Rule.P6_TORN_WRITE,
          read.endMicros(),
          "no write ends at offset " + endOffset + " of " + partition + " in " + read);
    }
    return index;
  }

  private void checkFreshness(View view, Read read) {
    report.addCount("reads after FLUSH or CREATE", 1);
    Map<String, Long> offsets = parseOffsets(read);
    acknowledgedOffsets.forEach(
        (partition, bounds) -> {
          long expectedOffset = getBound(bounds, read.startMicros());
          if (view.shape().readsTable(partition.substring(0, partition.indexOf(':')))
              && offsets.getOrDefault(partition, -1L) < expectedOffset) {
            report.addViolation(
                Rule.P3_STALE_AFTER_FLUSH,
                read.endMicros(),
                read + " lacks offset " + expectedOffset + " of " + partition);
          }
        });
  }

  /**
   * A read must not see an epoch below that of any read that ended before it started. A plain read
   * must equal an epoch between those of the reads before and after it, and counts as the first
   * such.
   */
  private void checkOrder(
      List<Read> reads, NavigableMap<Long, Read> epochs, List<IndirectRead> indirectReads) {
    NavigableMap<Long, Long> lowerBounds = new TreeMap<>();
    indirectReads.forEach(read -> raiseBound(lowerBounds, read.endMicros(), read.epoch()));
    // Times and epochs are negated, which turns the minimum of later reads into a maximum of
    // earlier ones.
    NavigableMap<Long, Long> upperBounds = new TreeMap<>();
    for (Read read : reads) {
      if (read.kind() != ReadKind.PLAIN) {
        raiseBound(lowerBounds, read.endMicros(), read.epoch());
        raiseBound(upperBounds, -read.startMicros(), -read.epoch());
      }
    }
    for (Read read : reads.stream().sorted(Comparator.comparingLong(Read::startMicros)).toList()) {
      long minEpoch = getBound(lowerBounds, read.startMicros());
      if (read.kind() == ReadKind.PLAIN) {
        long negatedMaxEpoch = getBound(upperBounds, -read.endMicros());
        if (minEpoch == Long.MIN_VALUE || negatedMaxEpoch == Long.MIN_VALUE) {
          report.addCount("plain reads of an unobserved epoch", 1);
        } else if (minEpoch <= -negatedMaxEpoch) {
          raiseBound(
              lowerBounds,
              read.endMicros(),
              matchPlainRead(read, epochs, minEpoch, -negatedMaxEpoch));
        }
      } else if (read.epoch() < minEpoch) {
        report.addViolation(
            Rule.P3_EPOCH_DECREASED,
            read.endMicros(),
            read + " started after a read of epoch " + minEpoch);
      }
    }
  }

  /** Returns the lowest epoch that the read can have seen. */
  private long matchPlainRead(
      Read read, NavigableMap<Long, Read> epochs, long minEpoch, long maxEpoch) {
    NavigableMap<Long, Read> candidates = epochs.subMap(minEpoch, true, maxEpoch, true);
    if (candidates.values().stream().anyMatch(candidate -> candidate.rows().equals(read.rows()))) {
      report.addCount("plain reads compared", 1);
    } else if (candidates.size() <= maxEpoch - minEpoch) {
      report.addCount("plain reads of an unobserved epoch", 1);
    } else {
      report.addViolation(
          Rule.P1_WRONG_RESULT,
          read.endMicros(),
          read + " equals none of the epochs " + minEpoch + " to " + maxEpoch);
      return minEpoch;
    }
    long epoch = minEpoch;
    for (Read candidate = candidates.get(epoch);
        candidate != null && !candidate.rows().equals(read.rows()); ) {
      candidate = candidates.get(++epoch);
    }
    return epoch;
  }

  private static Map<String, Long> parseOffsets(Read read) {
    Map<String, Long> offsets = new TreeMap<>();
    for (String entry : read.offsets().split(",", -1)) {
      int separatorIndex = entry.lastIndexOf(':');
      offsets.put(
          entry.substring(0, separatorIndex), Long.valueOf(entry.substring(separatorIndex + 1)));
    }
    return offsets;
  }

  /**
   * Keeps {@code bounds} a rising step function of time that is at least {@code value} after {@code
   * time}.
   */
  private static void raiseBound(NavigableMap<Long, Long> bounds, long time, long value) {
    if (getBound(bounds, time + 1) < value) {
      bounds.put(time, value);
      Iterator<Long> laterValues = bounds.tailMap(time, false).values().iterator();
      while (laterValues.hasNext() && laterValues.next() <= value) {
        laterValues.remove();
      }
    }
  }

  private static long getBound(NavigableMap<Long, Long> bounds, long time) {
    Map.Entry<Long, Long> entry = bounds.lowerEntry(time);
    return entry == null ? Long.MIN_VALUE : entry.getValue();
  }
}
