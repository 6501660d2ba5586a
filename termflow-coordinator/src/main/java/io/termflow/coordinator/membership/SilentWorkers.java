package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.model.ProcessState;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares the silence that the {@link FailureDetector} measures with the timeout of one view. The
 * result only lets that view move: it quarantines no worker, and brings no declaration of death
 * forward.
 *
 * <p>Silence counts only if nothing else explains it. Pings go to the heartbeat thread, so a busy
 * task does not cause it. A process that is found running, as in a collection, is excused. So is
 * every worker while the references in other failure domains answer late, or many domains are
 * silent.
 */
public final class SilentWorkers {
  private static final int REFERENCE_COUNT = 3;

  /** Two are asked at a time, so that a slow one does not hide a collection. */
  private static final int INSPECTOR_COUNT = 2;

  /** A worker that has been silent for half of some view's timeout. */
  private static final class Suspect {
    final NodeRecord worker;
    final long startMillis;
    final List<String> referenceIds;
    long probeMillis = Long.MIN_VALUE;
    long nextInspectionMillis;
    long excuseEndMillis;
    boolean isBusy;
    boolean isConfirmed;

    Suspect(NodeRecord worker, long startMillis, List<String> referenceIds) {
      this.worker = worker;
      this.startMillis = startMillis;
      this.referenceIds = referenceIds;
    }
  }

  private final NodeTable nodes;
  private final Membership membership;
  private final ActiveClock clock;
  private final Map<String, Suspect> suspects = new LinkedHashMap<>();

  SilentWorkers(NodeTable nodes, Membership membership, ActiveClock clock) {
    this.nodes = nodes;
    this.membership = membership;
    this.clock = clock;
  }

  /** Call it on every tick, before {@link #checkMember}. */
  public void removeResumedWorkers() {
    suspects
        .entrySet()
        .removeIf(
            entry ->
                !nodes.isAlive(entry.getValue().worker.toMember())
                    || membership.getSilenceMillis(entry.getKey())
                        <= clock.getMillis() - entry.getValue().startMillis);
  }

  /**
   * Returns whether a view that has waited for {@code awaitedMillis} should leave its member {@code
   * nodeId}. Call it on every tick of the wait, because it also sends the probes.
   */
  public boolean checkMember(String nodeId, long awaitedMillis, long timeoutMillis) {
    if (awaitedMillis < timeoutMillis / 4) {
      return false;
    }
    long silenceMillis = Math.min(awaitedMillis, membership.getSilenceMillis(nodeId));
    if (silenceMillis >= timeoutMillis / 8) {
      membership.sendLivenessPing(nodeId);
    }
    if (silenceMillis < timeoutMillis / 2) {
      return false;
    }
    Suspect suspect = suspects.computeIfAbsent(nodeId, this::createSuspect);
    sendProbes(suspect, timeoutMillis);
    long nowMillis = clock.getMillis();
    boolean hasProbed = nowMillis - suspect.startMillis >= timeoutMillis / 4;
    if (hasProbed && !areReferencesPrompt(suspect, timeoutMillis)) {
      // After a common stall the workers resume one by one, and TCP can take as long again.
      suspect.excuseEndMillis = nowMillis + silenceMillis;
    }
    boolean isSilent =
        silenceMillis >= timeoutMillis
            && hasProbed
            && nowMillis >= suspect.excuseEndMillis
            && !suspect.isBusy
            && !membership.areFailuresDeferred()
            && areFewDomainsSilent();
    suspect.isConfirmed |= isSilent;
    return isSilent;
  }

  /** Returns whether the worker has exceeded some view's timeout, and has not answered since. */
  public boolean isSilent(String nodeId) {
    return suspects.get(nodeId) instanceof Suspect suspect && suspect.isConfirmed;
  }

  /**
   * Returns whether {@link #isSilent} holds, and the silence has also lasted for {@code
   * timeoutMillis}.
   */
  public boolean isSilentFor(String nodeId, long timeoutMillis) {
    return isSilent(nodeId)
        && membership.getSilenceMillis(nodeId) >= timeoutMillis
        && !membership.areFailuresDeferred()
        && areFewDomainsSilent();
  }

  public List<NodeRecord> listSilentWorkers() {
    return suspects.values().stream()
        .filter(suspect -> suspect.isConfirmed)
        .map(suspect -> suspect.worker)
        .toList();
  }

  public boolean isInSilentDomain(NodeRecord worker) {
    return listSilentWorkers().stream()
        .anyMatch(silent -> listDomainWorkerIds(silent.getNodeId()).contains(worker.getNodeId()));
  }

  /** Returns the live workers in the failure domain of {@code nodeId}, that one included. */
  public List<String> listDomainWorkerIds(String nodeId) {
    Map<String, String> domains = FailureDomains.mapLiveWorkers(nodes);
    String domain = domains.get(nodeId);
    return domains.entrySet().stream()
        .filter(entry -> entry.getValue().equals(domain))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Suspect createSuspect(String nodeId) {
    Map<String, String> domains = FailureDomains.mapLiveWorkers(nodes);
    Set<String> seenDomains = new HashSet<>();
    seenDomains.add(domains.get(nodeId));
    List<String> referenceIds =
        domains.keySet().stream()
            .filter(
                id ->
                    !membership.isLate(id)
                        && !membership.getDegradedWorkers().isDegraded(id)
                        && seenDomains.add(domains.get(id)))
            .limit(REFERENCE_COUNT)
            .toList();
    return new Suspect(nodes.getNode(nodeId), clock.getMillis(), referenceIds);
  }

  private void sendProbes(Suspect suspect, long timeoutMillis) {
    long nowMillis = clock.getMillis();
    if (suspect.probeMillis == nowMillis) {
      return;
    }
    suspect.probeMillis = nowMillis;
    suspect.referenceIds.forEach(membership::sendLivenessPing);
    if (nowMillis >= suspect.nextInspectionMillis) {
      suspect.nextInspectionMillis = nowMillis + timeoutMillis / 8;
      membership.inspectProcess(
          suspect.worker.info(),
          INSPECTOR_COUNT,
          state -> {
            if (state != ProcessState.UNKNOWN) {
              suspect.isBusy = state == ProcessState.BUSY;
            }
          });
    }
  }

  /** Answers to later pings show that neither this leader nor the whole cluster is stalled. */
  private boolean areReferencesPrompt(Suspect suspect, long timeoutMillis) {
    long maxSilenceMillis = Math.min(timeoutMillis / 2, clock.getMillis() - suspect.startMillis);
    long promptCount =
        suspect.referenceIds.stream()
            .filter(
                nodeId ->
                    membership.hasSession(nodeId)
                        && membership.getSilenceMillis(nodeId) <= maxSilenceMillis)
            .count();
    return 2 * promptCount > suspect.referenceIds.size();
  }

  private boolean areFewDomainsSilent() {
    Map<String, String> domains = FailureDomains.mapLiveWorkers(nodes);
    return FailureDomains.areFewDomains(
        domains.keySet().stream()
            .filter(nodeId -> suspects.containsKey(nodeId) || !membership.hasSession(nodeId)),
        domains);
  }
}
