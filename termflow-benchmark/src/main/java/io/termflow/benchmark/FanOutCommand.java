package io.termflow.benchmark;

import static java.util.Objects.requireNonNull;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.Directories;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.command.CommandException;
import io.termflow.client.node.LeaderClient;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.LogClient;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.CatalogMessage.GetCatalog;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures what each way of distributing the log would send to the workers. It fetches a running
 * cluster's retained rows with the scans of each design, and counts the encoded bytes.
 */
@Command(
    name = "fan-out",
    description =
        "Compare the bytes per event of ways to distribute the log, on the tables and views of a local cluster.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class FanOutCommand implements Callable<Integer> {
  private static final long TIMEOUT_MILLIS = 30_000;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The --data-dir of the running cluster.")
  Path clusterDirectory = Path.of("");

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description = "The number of worker hosts to assume.")
  int hostCount = 25;

  /** How the two tasks of each view are assigned to hosts. */
  private enum Placement {
    RANDOM,
    /** Each half of the hosts has one task index. */
    BY_PARTITION,
    /** Views with the same input share their hosts, whatever their load. */
    BY_FILTER
  }

  /** The scans of one task on one partition. */
  private record Reader(
      int hostIndex, Relation.Table table, PartitionRange range, List<ScanSpec> scans) {}

  private record Client(EventLoop loop, LogClient log) {
    <T> T call(Supplier<CompletableFuture<T>> action) {
      return CompletableFuture.supplyAsync(action, loop).thenCompose(result -> result).join();
    }
  }

  @Override
  public Integer call() throws IOException {
    CommandException.check(hostCount >= 2, "--hosts is " + hostCount + "; it must be at least 2");
    ClusterLayout layout = LocalCluster.open(clusterDirectory).getLayout();
    List<Address> coordinators =
        layout.getNodes(Role.COORDINATOR).stream()
            .map(node -> new Address(Ports.LOOPBACK, node.port()))
            .toList();
    Path directory = Files.createTempDirectory("termflow-");
    try (var environment =
        SystemEnvironment.open(
            new NodeConfig(
                layout.clusterId(),
                "fan-out",
                Role.FRONTEND,
                "fan-out",
                directory,
                new Address(Ports.LOOPBACK, 0),
                Ports.LOOPBACK,
                null,
                coordinators,
                List.of(),
                false))) {
      EventLoop loop = environment.createEventLoop("fan-out");
      var coordinator = new LeaderClient(loop, coordinators);
      var client = new Client(loop, new RemoteLogClient(loop, coordinator));
      printDesigns(
          client,
          client.call(() -> coordinator.call(new GetCatalog(), TIMEOUT_MILLIS)).relations());
    } finally {
      Directories.deleteTree(directory);
    }
    return 0;
  }

  private void printDesigns(Client client, List<Relation> relations) {
    Map<Long, Relation.Table> tables = new TreeMap<>();
    for (Relation relation : relations) {
      if (relation instanceof Relation.Table table && table.primaryKey().isEmpty()) {
        tables.put(table.id(), table);
      }
    }
    List<PartitionRange> ranges =
        client.call(() -> client.log().getOffsets(List.copyOf(tables.values())));
    double eventCount =
        ranges.stream().mapToLong(range -> range.endOffset() - range.startOffset()).sum();
    Map<String, List<Reader>> designs = new LinkedHashMap<>();
    List<Reader> tasks = placeTasks(relations, tables, ranges, Placement.RANDOM);
    designs.put("each task: its columns, filtered at the log", tasks);
    designs.put(
        "each task: its columns, unfiltered",
        tasks.stream().map(task -> mergeReaders(List.of(task), false)).toList());
    for (boolean isByPartition : List.of(false, true)) {
      Collection<List<Reader>> byHost =
          placeTasks(
                  relations,
                  tables,
                  ranges,
                  isByPartition ? Placement.BY_PARTITION : Placement.RANDOM)
              .stream()
              .collect(Collectors.groupingBy(reader -> List.of(reader.hostIndex(), reader.range())))
              .values();
      for (boolean isFiltered : List.of(false, true)) {
        designs.put(
            "each host"
                + (isByPartition ? ", tasks placed by partition" : "")
                + ": "
                + (isFiltered ? "union of the filters" : "unfiltered"),
            byHost.stream().map(readers -> mergeReaders(readers, isFiltered)).toList());
      }
    }
    designs.put("each host and filter", mergeEqualFilters(tasks));
    designs.put(
        "each host and filter, tasks placed by filter",
        mergeEqualFilters(placeTasks(relations, tables, ranges, Placement.BY_FILTER)));
    designs.forEach(
        (name, readers) ->
            System.out.printf(
                Locale.ROOT,
                "%8.1f bytes per event  %s%n",
                readers.stream().mapToLong(reader -> countBytes(client, reader)).sum() / eventCount,
                name));
  }

  /** Gives each view two tasks on two hosts. */
  private List<Reader> placeTasks(
      List<Relation> relations,
      Map<Long, Relation.Table> tables,
      List<PartitionRange> ranges,
      Placement placement) {
    var random = new Random(0);
    List<Reader> readers = new ArrayList<>();
    List<Relation.View> views =
        relations.stream()
            .filter(Relation.View.class::isInstance)
            .map(Relation.View.class::cast)
            .sorted(Comparator.comparing(view -> describeInput(view, tables.keySet())))
            .toList();
    int half = hostCount / 2;
    for (int index = 0; index < views.size(); index++) {
      Relation.View view = views.get(index);
      int first =
          switch (placement) {
            case RANDOM -> random.nextInt(hostCount);
            case BY_PARTITION -> random.nextInt(half);
            case BY_FILTER -> index * half / views.size();
          };
      int second =
          switch (placement) {
            case RANDOM -> (first + random.nextInt(1, hostCount)) % hostCount;
            case BY_PARTITION -> random.nextInt(half, hostCount);
            case BY_FILTER -> first + half;
          };
      for (PartitionRange range : ranges) {
        List<ScanSpec> scans =
            view.plan().sources().stream()
                .filter(source -> source.relationId() == range.relationId())
                .map(DataflowPlan.Source::scan)
                .toList();
        if (!scans.isEmpty()) {
          readers.add(
              new Reader(
                  range.partition() % 2 == 0 ? first : second,
                  requireNonNull(tables.get(range.relationId())),
                  range,
                  scans));
        }
      }
    }
    return readers;
  }

  private static String describeInput(Relation.View view, Set<Long> tableIds) {
    return view.plan().sources().stream()
        .filter(source -> tableIds.contains(source.relationId()))
        .map(source -> source.relationId() + " " + source.scan().filter())
        .sorted()
        .collect(Collectors.joining(", "));
  }

  /** Returns one reader per host, partition and filter, with the columns of all such scans. */
  private static List<Reader> mergeEqualFilters(List<Reader> tasks) {
    Map<Reader, Set<Integer>> columnsByFilter = new LinkedHashMap<>();
    for (Reader task : tasks) {
      for (ScanSpec scan : task.scans()) {
        columnsByFilter
            .computeIfAbsent(selectColumns(task, scan, Set.of()), _ -> new TreeSet<>())
            .addAll(scan.columns());
      }
    }
    return columnsByFilter.entrySet().stream()
        .map(
            entry ->
                selectColumns(entry.getKey(), entry.getKey().scans().getFirst(), entry.getValue()))
        .toList();
  }

  private static Reader selectColumns(Reader reader, ScanSpec scan, Set<Integer> columns) {
    return new Reader(
        reader.hostIndex(),
        reader.table(),
        reader.range(),
        List.of(new ScanSpec(List.copyOf(columns), scan.filter(), List.of(), -1, scan.timeZone())));
  }

  /** Returns one scan with every column that the receiver needs to evaluate all of the scans. */
  private static Reader mergeReaders(List<Reader> readers, boolean isFiltered) {
    Set<Integer> columns = new TreeSet<>();
    List<ScanSpec> scans = readers.stream().flatMap(reader -> reader.scans().stream()).toList();
    List<Expression> filters =
        scans.stream().map(ScanSpec::filter).filter(Objects::nonNull).toList();
    scans.forEach(scan -> columns.addAll(scan.columns()));
    filters.forEach(filter -> collectColumns(filter, columns));
    Expression union =
        isFiltered && filters.size() == scans.size()
            ? filters.stream()
                .distinct()
                .reduce(
                    (left, right) ->
                        new Expression.Call(Expressions.OR, List.of(left, right), DataType.BOOLEAN))
                .orElseThrow()
            : null;
    Reader first = readers.getFirst();
    return new Reader(
        first.hostIndex(),
        first.table(),
        first.range(),
        List.of(
            new ScanSpec(List.copyOf(columns), union, List.of(), -1, scans.getFirst().timeZone())));
  }

  private static void collectColumns(Expression expression, Set<Integer> columns) {
    if (expression instanceof Expression.Column column) {
      columns.add(column.index());
    } else if (expression instanceof Expression.Call call) {
      call.arguments().forEach(argument -> collectColumns(argument, columns));
    }
  }

  private static long countBytes(Client client, Reader reader) {
    PartitionRange range = reader.range();
    long byteCount = 0;
    for (long offset = range.startOffset(); offset < range.endOffset(); ) {
      var read =
          new PartitionRead(
              range.relationId(), range.partition(), offset, range.endOffset(), reader.scans());
      PartitionData data = client.call(() -> client.log().fetch(List.of(read))).getFirst();
      byteCount +=
          data.batches().stream()
              .flatMap(List::stream)
              .mapToLong(batch -> EncodedBatches.countBytes(EncodedBatches.encodeBatch(batch)))
              .sum();
      offset = data.nextOffset();
    }
    return byteCount;
  }
}
