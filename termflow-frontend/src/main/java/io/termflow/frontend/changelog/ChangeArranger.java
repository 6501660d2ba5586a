package io.termflow.frontend.changelog;

import io.termflow.connector.sink.RowChanges;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.result.KeyLocator;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.protocol.model.ChangeMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Puts net changes into the form that a {@link ChangeMode} names. */
final class ChangeArranger {
  private final ChangeMode mode;
  private final List<DataType> types;
  private final List<Integer> keyIndexes;
  private final Consumer<RowChanges> consumer;

  ChangeArranger(
      ChangeMode mode,
      List<DataType> types,
      List<Integer> keyIndexes,
      Consumer<RowChanges> consumer) {
    this.mode = mode;
    this.types = types;
    this.keyIndexes = keyIndexes;
    this.consumer = consumer;
  }

  /** {@code changes} has either all or none of the rows of each key. */
  void emitChanges(NetChanges changes) {
    List<Batch> retractions = new ArrayList<>();
    List<Batch> insertions = new ArrayList<>();
    changes.emitBatches(batch -> (batch.getWeight(0) < 0 ? retractions : insertions).add(batch));
    if (mode.needsUniqueKey() && !retractions.isEmpty() && !insertions.isEmpty()) {
      emitByKey(retractions, insertions);
      return;
    }
    if (mode != ChangeMode.INSERTIONS) {
      retractions.forEach(batch -> consumer.accept(new RowChanges(batch, null)));
    }
    insertions.forEach(batch -> consumer.accept(new RowChanges(null, batch)));
  }

  private void emitByKey(List<Batch> retractions, List<Batch> insertions) {
    Batch oldRows = Batch.concatenate(retractions);
    KeyLocator locator = new KeyLocator(oldRows, types, keyIndexes);
    List<int[]> oldIndexes = insertions.stream().map(locator::findIndexes).toList();
    boolean[] isReplaced = new boolean[oldRows.rowCount()];
    for (int[] indexes : oldIndexes) {
      for (int index : indexes) {
        if (index >= 0) {
          isReplaced[index] = true;
        }
      }
    }
    int firstIndex = 0;
    for (Batch batch : retractions) {
      int start = firstIndex;
      int[] deleted = selectRows(batch, row -> !isReplaced[start + row]);
      if (deleted.length > 0) {
        consumer.accept(new RowChanges(batch.gather(deleted, deleted.length), null));
      }
      firstIndex += batch.rowCount();
    }
    for (int index = 0; index < insertions.size(); index++) {
      if (mode == ChangeMode.UPSERTS) {
        consumer.accept(new RowChanges(null, insertions.get(index)));
      } else {
        emitPairs(oldRows, oldIndexes.get(index), insertions.get(index));
      }
    }
  }

  private void emitPairs(Batch oldRows, int[] oldIndexes, Batch newRows) {
    int[] updated = selectRows(newRows, row -> oldIndexes[row] >= 0);
    int[] inserted = selectRows(newRows, row -> oldIndexes[row] < 0);
    if (updated.length > 0) {
      int[] replaced = Arrays.stream(updated).map(row -> oldIndexes[row]).toArray();
      consumer.accept(
          new RowChanges(
              oldRows.gather(replaced, replaced.length), newRows.gather(updated, updated.length)));
    }
    if (inserted.length > 0) {
      consumer.accept(new RowChanges(null, newRows.gather(inserted, inserted.length)));
    }
  }

  private static int[] selectRows(Batch batch, IntPredicate isSelected) {
    return IntStream.range(0, batch.rowCount()).filter(isSelected).toArray();
  }
}
