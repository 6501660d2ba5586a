package io.termflow.protocol.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.PeerIdentity;
import io.termflow.protocol.model.VersionRange;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("changes the process's feature version")
final class IdentityExchangeTest {
  private static final VersionRange NEW = new VersionRange(1, 2);

  private final ClusterIdentity local =
      new ClusterIdentity(createIdentity("local", NEW, ClusterVersion.UNKNOWN), null);
  private final IdentityExchange exchange = new IdentityExchange(local);

  @AfterEach
  void activateLatestVersion() {
    FeatureVersion.resetActive(FeatureVersion.getLatest());
  }

  @Test
  void emptyNodeJoinsOnlyThePeerThatItFollows() {
    receiveIdentity(NEW, new ClusterVersion(7, 2));
    assertEquals(ClusterVersion.UNKNOWN, local.getIdentity().cluster());
    assertEquals(1, local.getFeatureVersion());
    exchange.followPeer();
    exchange.checkPeer();
    assertEquals(new ClusterVersion(7, 2), local.getIdentity().cluster());
  }

  @Test
  void versionSpreadsWithinAClusterAndNeverDecreases() {
    local.joinCluster(new ClusterVersion(7, 1));
    exchange.recordSent(local.getIdentity());
    assertNull(exchange.findUnsentIdentity());
    receiveIdentity(NEW, new ClusterVersion(7, 2));
    receiveIdentity(NEW, new ClusterVersion(7, 1));
    assertTrue(FeatureVersion.isActive(2));
    assertEquals(
        createIdentity("local", NEW, new ClusterVersion(7, 2)), exchange.findUnsentIdentity());
  }

  @Test
  void openConnectionIsRefusedOnceTheNodeJoinsAnotherCluster() {
    receiveIdentity(NEW, new ClusterVersion(8, 2));
    local.joinCluster(new ClusterVersion(7, 1));
    assertRefused(
        "their cluster ids are 0000000000000007 and 0000000000000008", exchange::checkPeer);
    assertEquals(1, local.getFeatureVersion());
  }

  @Test
  void openConnectionToAnOlderBuildIsRefusedAfterTheFinalization() {
    local.joinCluster(new ClusterVersion(7, 1));
    receiveIdentity(new VersionRange(1, 1), new ClusterVersion(7, 1));
    local.joinCluster(new ClusterVersion(7, 2));
    assertRefused(
        "node peer supports only feature version 1, but version 2 is active", exchange::checkPeer);
  }

  @Test
  void emptyNodesWithoutACommonVersionAreRefused() {
    assertRefused(
        "node peer supports feature versions 3 to 4",
        () -> receiveIdentity(new VersionRange(3, 4), ClusterVersion.UNKNOWN));
  }

  private static PeerIdentity createIdentity(
      String nodeId, VersionRange range, ClusterVersion cluster) {
    return new PeerIdentity("termflow", nodeId, range, cluster);
  }

  private void receiveIdentity(VersionRange range, ClusterVersion cluster) {
    exchange.recordPeer(createIdentity("peer", range, cluster));
    exchange.checkPeer();
  }

  private static void assertRefused(String expected, Runnable action) {
    String message = assertThrows(TermflowException.class, action::run).getMessage();
    assertTrue(message.contains(expected), message);
  }
}
