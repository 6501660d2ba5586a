package io.termflow.log.client;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.FetchedPartitions;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Directs each operation to the log groups that store its partitions. */
final class GroupRouter {
  private final EventLoop loop;
  private final Supplier<CompletableFuture<LogServers>> serverLookup;
  private final Map<Integer, ServerDirectory> directories = new HashMap<>();

  private LogServers layout = new LogServers(List.of(), List.of(), -1);

  GroupRouter(EventLoop loop, Supplier<CompletableFuture<LogServers>> serverLookup) {
    this.loop = loop;
    this.serverLookup = serverLookup;
  }

  /** Returns a layout that was read after table {@code tableId} was created. */
  CompletableFuture<LogServers> findLayout(long tableId) {
    if (tableId <= layout.lastRelationId()) {
      return CompletableFuture.completedFuture(layout);
    }
    return new RetriedCall<LogServers>(loop, getDirectory(0)) {
      @Override
      CompletableFuture<LogServers> startAttempt() {
        return lookUpLayout();
      }
    }.runAttempts();
  }

  ServerDirectory getGroup(long tableId, int partition) {
    return getDirectory(layout.getGroup(tableId, partition));
  }

  /** Fetches from all groups of {@code reads} at once, and returns the data in their order. */
  CompletableFuture<List<EncodedPartitionData>> fetchPartitions(List<PartitionRead> reads) {
    long lastTableId = 0;
    for (PartitionRead read : reads) {
      lastTableId = Math.max(lastTableId, read.tableId());
    }
    return lastTableId <= layout.lastRelationId() && layout.getGroupCount(lastTableId) == 1
        ? fetchFromGroup(0, reads)
        : findLayout(lastTableId).thenCompose(_ -> fetchFromGroups(reads));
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
    return new FetchCall(loop, getDirectory(group), reads)
        .runAttempts()
        .thenApply(FetchedPartitions::partitions);
  }

  private <R extends Message> CompletableFuture<R> queryLeader(int group, Request<R> request) {
    return new RetriedCall<R>(loop, getDirectory(group)) {
      @Override
      CompletableFuture<R> startAttempt() {
        return servers.findLeader().thenCompose(leader -> callLeader(leader, request));
      }

      @Override
      boolean handleFailure(TermflowException failure) {
        servers.handleLeaderFailure();
        return super.handleFailure(failure);
      }
    }.runAttempts();
  }

  private CompletableFuture<LogServers> lookUpLayout() {
    return serverLookup
        .get()
        .thenApply(
            servers -> {
              if (servers.addresses().isEmpty()) {
                throw new TermflowException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "no log server has registered with the coordinator");
              }
              if (servers.lastRelationId() >= layout.lastRelationId()) {
                layout = servers;
              }
              // A group that no longer exists has no table.
              int groupCount = LogGroups.countGroups(layout.addresses());
              directories.forEach(
                  (group, directory) ->
                      directory.setAddresses(
                          LogGroups.getMembers(layout.addresses(), group % groupCount)));
              return layout;
            });
  }

  private ServerDirectory getDirectory(int group) {
    return directories.computeIfAbsent(group, _ -> new ServerDirectory(loop, this::lookUpLayout));
  }
}
