package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.paging.PageSpace;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.worker.WorkerNode;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Checks that workers keep a superseded epoch for 30 seconds, and nothing of a dropped view. */
final class RetentionCheck {
  private static final long PIN_MILLIS = 29_000;
  private static final long COLLECTION_MILLIS = 50_000;

  /** The active file and one spare. */
  private static final int MAX_IDLE_FILE_COUNT = 2;

  private static final Set<String> VIEW_CLASS_NAMES =
      Set.of(
          "Task",
          "PageSpace",
          "TaskChannels",
          "ChannelBatch",
          "ChannelBarrier",
          "ChannelDemand",
          "OpenChannel",
          "Location",
          "ReadResult",
          "OpenCursor");

  private final SimulatedCluster cluster;
  private final SimulatedClient administrator;
  private final List<History.View> views;

  RetentionCheck(
      SimulatedCluster cluster, SimulatedClient administrator, List<History.View> views) {
    this.cluster = cluster;
    this.administrator = administrator;
    this.views = views;
  }

  void checkRetention(Map<String, WorkerNode> workers) {
    views.forEach(view -> administrator.readView(view, PIN_MILLIS));
    cluster.runFor(200);
    // A change of parallelism starts a new chain, which supersedes every chunk of the pinned epoch.
    for (History.View view : views) {
      administrator.runOperation(
          () ->
              administrator.changeCatalog(
                  new SetParallelism(view.id(), 1 + cluster.getRandom().nextInt(3))),
          _ -> {});
    }
    cluster.runUntil(administrator::isIdle, 4 * PIN_MILLIS);
    views.forEach(administrator::dropView);
    cluster.runFor(COLLECTION_MILLIS);
    workers.forEach(
        (name, worker) -> {
          List<String> files = cluster.getMachine(name).getDisk().listFiles("checkpoints");
          assertTrue(
              files.size() <= MAX_IDLE_FILE_COUNT,
              name + " keeps the files " + files + " without a view");
          Set<String> retainedClassNames =
              listReachableObjects(worker).stream()
                  .map(object -> object.getClass().getSimpleName())
                  .collect(Collectors.toCollection(TreeSet::new));
          retainedClassNames.retainAll(VIEW_CLASS_NAMES);
          assertEquals(Set.of(), retainedClassNames, name + " keeps objects of dropped views");
        });
  }

  /** Returns the reachable state that is in memory, whether or not a pool accounts for it. */
  static long measureResidentBytes(WorkerNode worker) {
    long byteCount = 0;
    for (Object object : listReachableObjects(worker)) {
      if (object instanceof PageSpace space) {
        byteCount += space.getPageBytes() - space.getSpilledBytes() + space.getUnpagedBytes();
      } else if (object.getClass().getName().endsWith(".paging.Frame")) {
        byteCount += 4096;
      }
    }
    return byteCount;
  }

  /** Follows the fields of the product's objects, and the elements of collections. */
  static List<Object> listReachableObjects(Object root) {
    List<Object> objects = new ArrayList<>();
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> pending = new ArrayList<>(List.of(root));
    while (!pending.isEmpty()) {
      Object object = pending.removeLast();
      if (object == null || !visited.add(object)) {
        continue;
      }
      String packageName = object.getClass().getPackageName();
      if (object instanceof Collection<?> collection) {
        pending.addAll(collection);
      } else if (object instanceof Map<?, ?> map) {
        pending.addAll(map.keySet());
        pending.addAll(map.values());
      } else if (packageName.startsWith("io.termflow")
          && !packageName.equals(SimulatedCluster.class.getPackageName())) {
        objects.add(object);
        addFieldValues(object, pending);
      }
    }
    return objects;
  }

  private static void addFieldValues(Object object, List<Object> values) {
    for (Field field : object.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        try {
          values.add(field.get(object));
        } catch (IllegalAccessException failure) {
          throw new LinkageError("cannot read " + field, failure);
        }
      }
    }
  }
}
