package io.termflow.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Spreads the connections of a server socket over the node's loops. */
final class AcceptHandler extends ChannelInboundHandlerAdapter {
  static final long RETRY_MILLIS = 100;
  private static final Logger LOGGER = LoggerFactory.getLogger(AcceptHandler.class);

  private final List<NodeEnvironment.Acceptor> acceptors;
  private int nextAcceptor;
  private boolean isFailing;

  AcceptHandler(List<NodeEnvironment.Acceptor> acceptors) {
    this.acceptors = acceptors;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object channel) {
    isFailing = false;
    NodeEnvironment.Acceptor acceptor = acceptors.get(nextAcceptor);
    nextAcceptor = (nextAcceptor + 1) % acceptors.size();
    ((NettyEventLoop) acceptor.loop()).acceptChannel((Channel) channel, acceptor.handler());
  }

  /** Without a free file descriptor the socket stays readable, so an immediate retry would spin. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!isFailing) {
      isFailing = true;
      LOGGER.warn(
          "cannot accept connections on {}: {}",
          context.channel().localAddress(),
          cause.toString());
    }
    ChannelConfig config = context.channel().config();
    if (config.isAutoRead()) {
      config.setAutoRead(false);
      var _ =
          context
              .executor()
              .schedule(() -> config.setAutoRead(true), RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
