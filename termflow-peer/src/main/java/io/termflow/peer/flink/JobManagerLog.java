package io.termflow.peer.flink;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The checkpoints and restarts that a JobManager has logged. */
public final class JobManagerLog {
  private static final Pattern CHECKPOINT =
      Pattern.compile(
          "(\\S+) INFO CheckpointCoordinator - (Triggering|Completed) checkpoint (\\d+) .*?for job (\\w{32})");
  private static final Pattern RESTART =
      Pattern.compile(
          "(\\S+) INFO \\w+ - Job .* \\((\\w{32})\\) switched from state RUNNING to RESTARTING");

  private record Checkpoint(Instant start, Instant completion) {}

  private record Restart(String jobId, Instant time) {}

  private final Map<String, List<Checkpoint>> checkpointsByJob = new HashMap<>();
  private final List<Restart> restarts = new ArrayList<>();

  JobManagerLog(List<String> lines) {
    Map<String, Instant> startTimes = new HashMap<>();
    for (String line : lines) {
      Matcher checkpoint = CHECKPOINT.matcher(line);
      Matcher restart = RESTART.matcher(line);
      if (checkpoint.lookingAt()) {
        Instant time = OffsetDateTime.parse(checkpoint.group(1)).toInstant();
        Instant start =
            startTimes.computeIfAbsent(checkpoint.group(4) + checkpoint.group(3), _ -> time);
        if (checkpoint.group(2).equals("Completed")) {
          checkpointsByJob
              .computeIfAbsent(checkpoint.group(4), _ -> new ArrayList<>())
              .add(new Checkpoint(start, time));
        }
      } else if (restart.lookingAt()) {
        restarts.add(
            new Restart(restart.group(2), OffsetDateTime.parse(restart.group(1)).toInstant()));
      }
    }
  }

  /** Returns the completion time of the job's first checkpoint that began after {@code time}. */
  public Optional<Instant> findFirstCompletion(String jobId, Instant time) {
    return checkpointsByJob.getOrDefault(jobId, List.of()).stream()
        .filter(checkpoint -> checkpoint.start().isAfter(time))
        .map(Checkpoint::completion)
        .findFirst();
  }

  public long countCompletions(Instant start, Instant end) {
    return checkpointsByJob.values().stream()
        .flatMap(List::stream)
        .filter(checkpoint -> isBetween(checkpoint.completion(), start, end))
        .count();
  }

  /**
   * Returns the time of each job's first restart between {@code start} and {@code end}, by job id.
   */
  public Map<String, Instant> findRestarts(Instant start, Instant end) {
    Map<String, Instant> times = new TreeMap<>();
    restarts.stream()
        .filter(restart -> isBetween(restart.time(), start, end))
        .forEach(restart -> times.putIfAbsent(restart.jobId(), restart.time()));
    return times;
  }

  private static boolean isBetween(Instant time, Instant start, Instant end) {
    return !time.isBefore(start) && time.isBefore(end);
  }
}
