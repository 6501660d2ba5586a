package io.termflow.logclient;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.FetchedPartitions;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Directs each operation to the log groups that store its partitions. */
final class GroupRouter {
  private static final long REROUTE_DELAY_MILLIS = 15;

  private final EventLoop loop;
  private final Supplier<CompletableFuture<LogServers>> serverLookup;
  private final Map<Integer, ServerDirectory> directories = new HashMap<>();

  private LogServers layout = new LogServers(-1, List.of(), Map.of(), -1);
  private FetchInterceptor interceptor = FetchInterceptor.NONE;
  private CompletableFuture<LogServers> refresh = CompletableFuture.completedFuture(layout);

  GroupRouter(EventLoop loop, Supplier<CompletableFuture<LogServers>> serverLookup) {
    this.loop = loop;
    this.serverLookup = serverLookup;
  }

  /** Returns a layout that was read after all partitions of {@code tables} were created. */
  CompletableFuture<LogServers> findLayout(List<Relation.Table> tables) {
    boolean isKnown = !tables.isEmpty();
    for (Relation.Table table : tables) {
      isKnown &= layout.includesPartition(table.id(), table.partitionCount() - 1);
    }
    return isKnown ? CompletableFuture.completedFuture(layout) : readLayout();
  }

  /** Runs {@code operation} with the known layout, and again after a partition has moved. */
  <T> CompletableFuture<T> routeOperation(Function<LogServers, CompletableFuture<T>> operation) {
    return routeOperation(operation, loop.getMonotonicMillis() + RetriedCall.TIMEOUT_MILLIS);
  }

  private <T> CompletableFuture<T> routeOperation(
      Function<LogServers, CompletableFuture<T>> operation, long deadlineMillis) {
    long version = layout.version();
    return operation
        .apply(layout)
        .exceptionallyCompose(
            failure -> {
              boolean isMoved =
                  TermflowException.from(failure).getSqlState() == SqlState.PARTITION_MOVED;
              if (loop.getMonotonicMillis() >= deadlineMillis
                  || !(isMoved || layout.version() != version)) {
                return CompletableFuture.failedFuture(failure);
              }
              var _ = refreshLayout();
              return loop.createDelay(REROUTE_DELAY_MILLIS)
                  .thenCompose(_ -> routeOperation(operation, deadlineMillis));
            });
  }

  /** Returns a layout that was read after this call. */
  CompletableFuture<LogServers> readLayout() {
    return new RetriedCall<LogServers>(loop, getDirectory(0)) {
      @Override
      CompletableFuture<LogServers> startAttempt() {
        return lookUpLayout();
      }
    }.runAttempts();
  }

  void setInterceptor(FetchInterceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  ServerDirectory getGroup(long tableId, int partition) {
    return getDirectory(layout.getGroup(tableId, partition));
  }

  /** Fetches from all groups of {@code reads} at once, and returns the data in their order. */
  CompletableFuture<List<EncodedPartitionData>> fetchPartitions(List<PartitionRead> reads) {
    Function<LogServers, CompletableFuture<List<EncodedPartitionData>>> fetch =
        current -> current.groups().size() == 1 ? fetchFromGroup(0, reads) : fetchFromGroups(reads);
    for (PartitionRead read : reads) {
      if (!layout.includesPartition(read.tableId(), read.partition())) {
        return readLayout().thenCompose(_ -> routeOperation(fetch));
      }
    }
    return routeOperation(fetch);
  }

  /** Sends {@code request} to the leaders of {@code groups}, and returns the responses by group. */
  <R extends Message> CompletableFuture<Map<Integer, R>> queryLeaders(
      Request<R> request, IntStream groups) {
    Map<Integer, R> responses = new TreeMap<>();
    return CompletableFuture.allOf(
            groups
                .distinct()
                .mapToObj(
                    group ->
                        queryLeader(group, request)
                            .thenAccept(response -> responses.put(group, response)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> responses);
  }

  private CompletableFuture<List<EncodedPartitionData>> fetchFromGroups(List<PartitionRead> reads) {
    Map<Integer, List<Integer>> indexesByGroup = new TreeMap<>();
    for (int index = 0; index < reads.size(); index++) {
      PartitionRead read = reads.get(index);
      indexesByGroup
          .computeIfAbsent(
              layout.getGroup(read.tableId(), read.partition()), _ -> new ArrayList<>())
          .add(index);
    }
    var partitions = new EncodedPartitionData[reads.size()];
    List<CompletableFuture<?>> calls = new ArrayList<>();
    indexesByGroup.forEach(
        (group, indexes) -> {
          List<PartitionRead> groupReads = new ArrayList<>(indexes.size());
          indexes.forEach(index -> groupReads.add(reads.get(index)));
          calls.add(
              fetchFromGroup(group, groupReads)
                  .thenAccept(
                      fetched -> {
                        for (int position = 0; position < indexes.size(); position++) {
                          partitions[indexes.get(position)] = fetched.get(position);
                        }
                      }));
        });
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> Arrays.asList(partitions));
  }

  private CompletableFuture<List<EncodedPartitionData>> fetchFromGroup(
      int group, List<PartitionRead> reads) {
    return interceptor.fetchPartitions(
        group,
        layout.groups().get(group),
        reads,
        () ->
            new SplittingFetcher(
                    part ->
                        new FetchCall(loop, getDirectory(group), part)
                            .runAttempts()
                            .thenApply(FetchedPartitions::partitions))
                .fetchPartitions(reads));
  }

  <R extends Message> CompletableFuture<R> queryLeader(int group, Request<R> request) {
    return new RetriedCall<R>(loop, getDirectory(group)) {
      @Override
      CompletableFuture<R> startAttempt() {
        return servers.findLeader().thenCompose(leader -> callLeader(leader, request));
      }

      @Override
      boolean handleFailure(TermflowException failure) {
        servers.handleLeaderFailure();
        return !needsRouting(failure) && super.handleFailure(failure);
      }
    }.runAttempts();
  }

  /** Concurrent failures share one request. */
  private CompletableFuture<LogServers> refreshLayout() {
    if (refresh.isDone()) {
      refresh = lookUpLayout();
    }
    return refresh;
  }

  private CompletableFuture<LogServers> lookUpLayout() {
    return serverLookup
        .get()
        .thenApply(
            servers -> {
              if (servers.groups().isEmpty()) {
                throw new TermflowException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "no log server has registered with the coordinator");
              }
              if (servers.version() >= layout.version()
                  && servers.lastRelationId() >= layout.lastRelationId()) {
                layout = servers;
              }
              for (int group = 0; group < layout.groups().size(); group++) {
                getDirectory(group).setAddresses(layout.groups().get(group), layout.version());
              }
              return layout;
            });
  }

  private ServerDirectory getDirectory(int group) {
    return directories.computeIfAbsent(
        group,
        _ ->
            new ServerDirectory(
                loop, group, this::refreshLayout, server -> interceptor.isLocal(server)));
  }
}
