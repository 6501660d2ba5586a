package io.termflow.log.client;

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
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Directs each operation to the log groups that store its partitions. */
final class GroupRouter {
  private final EventLoop loop;
  private final Supplier<CompletableFuture<LogServers>> serverLookup;
  private final Map<Integer, ServerDirectory> directories = new HashMap<>();

  /** 0 until the coordinator has answered. */
  private int groupCount;

  GroupRouter(EventLoop loop, Supplier<CompletableFuture<LogServers>> serverLookup) {
    this.loop = loop;
    this.serverLookup = serverLookup;
  }

  CompletableFuture<Integer> findGroupCount() {
    if (groupCount > 0) {
      return CompletableFuture.completedFuture(groupCount);
    }
    return new RetriedCall<Integer>(loop, getDirectory(0)) {
      @Override
      CompletableFuture<Integer> startAttempt() {
        return servers.findAddresses().thenApply(_ -> groupCount);
      }
    }.runAttempts();
  }

  CompletableFuture<ServerDirectory> findGroup(long tableId, int partition) {
    return findGroupCount()
        .thenApply(count -> getDirectory(LogGroups.getPartitionGroup(tableId, partition, count)));
  }

  /** Fetches from all groups of {@code reads} at once, and returns the data in their order. */
  CompletableFuture<List<EncodedPartitionData>> fetchPartitions(List<PartitionRead> reads) {
    return groupCount == 1
        ? fetchFromGroup(0, reads)
        : findGroupCount().thenCompose(count -> fetchFromGroups(reads, count));
  }

  /** Sends {@code request} to the leader of each group that {@code isSelected} accepts. */
  <R extends Message> CompletableFuture<List<R>> queryLeaders(
      Request<R> request, int count, IntPredicate isSelected) {
    List<CompletableFuture<R>> calls =
        IntStream.range(0, count)
            .filter(isSelected)
            .mapToObj(group -> queryLeader(group, request))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<List<EncodedPartitionData>> fetchFromGroups(
      List<PartitionRead> reads, int count) {
    Map<Integer, List<Integer>> indexesByGroup = new TreeMap<>();
    for (int index = 0; index < reads.size(); index++) {
      PartitionRead read = reads.get(index);
      indexesByGroup
          .computeIfAbsent(
              LogGroups.getPartitionGroup(read.tableId(), read.partition(), count),
              _ -> new ArrayList<>())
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

  /** Makes the next operation use the coordinator's current list of log servers. */
  void refreshGroupCount() {
    getDirectory(0).refreshAddresses();
  }

  private ServerDirectory getDirectory(int group) {
    return directories.computeIfAbsent(
        group, _ -> new ServerDirectory(loop, serverLookup, group, count -> groupCount = count));
  }
}
