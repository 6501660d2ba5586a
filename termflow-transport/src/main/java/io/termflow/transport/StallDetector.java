package io.termflow.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.FramedConnection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Closes the connections of one loop whose peer's machine acknowledges nothing. TCP would double
 * its retransmission delay instead, and so stay silent after a partition for as long again.
 *
 * <p>The evidence is the kernel's, so a busy or paused peer keeps its connections. TCP_USER_TIMEOUT
 * is not used, because it also closes an idle connection after one lost keepalive probe.
 */
final class StallDetector {
  private static final int KEEPALIVE_PROBE_COUNT = 60;

  /**
   * A lost handshake packet starts a connection with a timeout of seconds, so its third
   * retransmission would take over 20 s. From this timeout on, one that is overdue suffices; the
   * data has then been unacknowledged for at least half as long.
   */
  private static final long MAX_RETRANSMISSION_TIMEOUT_MICROS = 3_200_000;

  private final EventLoop loop;
  private final EpollTcpInfo tcpInfo = new EpollTcpInfo();
  private Map<FramedConnection, EpollSocketChannel> sendingChannels = new LinkedHashMap<>();

  StallDetector(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * The connecting side probes an idle connection every second, and so learns that its peer has
   * rebooted or has closed it during a partition. The accepting side only has to free the socket.
   */
  static void enableKeepalive(Channel channel, boolean isClient) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, isClient ? 1 : 60);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    channel.config().setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT);
  }

  /** Checks {@code connection} until everything that it has sent is acknowledged. */
  void watchConnection(FramedConnection connection, EpollSocketChannel channel) {
    if (sendingChannels.isEmpty()) {
      loop.schedule(FramedConnection.STALL_CHECK_INTERVAL_MILLIS, this::checkConnections);
    }
    sendingChannels.put(connection, channel);
  }

  private void checkConnections() {
    Map<FramedConnection, EpollSocketChannel> channels = sendingChannels;
    sendingChannels = new LinkedHashMap<>();
    channels.forEach(this::checkConnection);
  }

  private void checkConnection(FramedConnection connection, EpollSocketChannel channel) {
    if (!connection.isOpen() || !connection.hasStallDetection()) {
      return;
    }
    try {
      channel.tcpInfo(tcpInfo);
      if (isStalled(tcpInfo)) {
        channel.config().setSoLinger(0);
        connection.closeWithReason(FramedConnection.STALL_REASON);
      } else if (tcpInfo.unacked() > 0 || tcpInfo.backoff() > 0) {
        watchConnection(connection, channel);
      }
    } catch (ChannelException closedBySocketLoop) {
      // That loop reports the close.
    }
  }

  private static boolean isStalled(EpollTcpInfo tcpInfo) {
    // While the peer's window is closed, TCP backs off its window probes instead.
    int unansweredCount =
        Math.max(tcpInfo.retransmits(), tcpInfo.backoff() > 0 ? tcpInfo.probes() : 0);
    return unansweredCount >= FramedConnection.MAX_RETRANSMISSION_COUNT
        || (tcpInfo.retransmits() > 0
            && tcpInfo.rto() >= MAX_RETRANSMISSION_TIMEOUT_MICROS
            && TimeUnit.MILLISECONDS.toMicros(tcpInfo.lastDataSent()) > 2 * tcpInfo.rtt());
  }
}
