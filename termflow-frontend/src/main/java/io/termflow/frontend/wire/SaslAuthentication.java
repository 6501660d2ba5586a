package io.termflow.frontend.wire;

import io.termflow.frontend.security.ScramExchange;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Carries a SCRAM exchange in the messages of the PostgreSQL protocol. */
final class SaslAuthentication {
  private static final int SASL_START = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;

  private SaslAuthentication() {}

  /**
   * Returns whether the client proved that it knows the password. {@code outcomeCheck} receives
   * that before the client does, and may throw.
   */
  static boolean runExchange(
      ScramExchange exchange,
      MessageReader reader,
      MessageWriter writer,
      Consumer<Boolean> outcomeCheck) {
    writer.beginMessage('R').writeInt(SASL_START);
    exchange.getMechanisms().forEach(writer::writeString);
    writer.writeByte(0).finishMessage();
    writer.flush();
    MessageBody first = reader.readAuthenticationMessage();
    String mechanism = first.readString();
    first.readInt();
    sendData(
        writer, SASL_CONTINUE, exchange.answerFirstMessage(mechanism, first.readRemainingText()));
    writer.flush();
    String signature =
        exchange.answerFinalMessage(reader.readAuthenticationMessage().readRemainingText());
    outcomeCheck.accept(signature != null);
    if (signature != null) {
      sendData(writer, SASL_FINAL, signature);
    }
    return signature != null;
  }

  private static void sendData(MessageWriter writer, int code, String data) {
    writer.beginMessage('R').writeInt(code);
    for (byte value : data.getBytes(StandardCharsets.UTF_8)) {
      writer.writeByte(value);
    }
    writer.finishMessage();
  }
}
