package io.termflow.frontend.security;

import io.termflow.core.SqlState;
import io.termflow.frontend.settings.Settings;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs logins, and the statements that change definitions or privileges. The lines of one session
 * have the same number, which is that of its thread.
 */
public final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final Pattern SPECIAL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}\\\\\"]");

  private AuditLog() {}

  /** {@code error} is null if the role was admitted. */
  public static void recordLogin(String roleName, InetAddress client, @Nullable SqlState error) {
    writeLine(
        "login",
        roleName,
        "address="
            + client.getHostAddress()
            + " outcome="
            + (error == null ? "ok" : error.getCode()));
  }

  /** {@code outcome} is "ok", "staged" or a SQLSTATE. {@code text} must contain no secret. */
  public static void recordStatement(Settings settings, String text, String outcome) {
    writeLine(
        "statement",
        settings.getLoginRole().name(),
        "role="
            + quoteText(settings.getCurrentRoleName())
            + " outcome="
            + outcome
            + " text="
            + quoteText(text));
  }

  /** Follows the commit of staged statements. {@code outcome} is "ok" or a SQLSTATE. */
  public static void recordCommit(Settings settings, String outcome) {
    writeLine("commit", settings.getLoginRole().name(), "outcome=" + outcome);
  }

  private static void writeLine(String event, String loginName, String details) {
    LOGGER.info(
        "audit {} session={} user={} {}",
        event,
        Thread.currentThread().threadId(),
        quoteText(loginName),
        details);
  }

  /** The result is a JSON string, so a client cannot forge a field or line. */
  private static String quoteText(String text) {
    return '"'
        + SPECIAL_CHARACTER
            .matcher(text)
            .replaceAll(match -> Matcher.quoteReplacement(escapeCharacter(match.group())))
        + '"';
  }

  private static String escapeCharacter(String character) {
    return character.equals("\"") || character.equals("\\")
        ? "\\" + character
        : character.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining());
  }
}
