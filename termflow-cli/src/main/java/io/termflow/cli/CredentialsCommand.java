package io.termflow.cli;

import io.termflow.cli.credentials.CredentialsGenerator;
import io.termflow.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code termflow credentials}. */
@Command(
    name = "credentials",
    description = "Manage the keys and password of a cluster on several machines.")
final class CredentialsCommand {
  @Command(
      name = "create",
      description = "Generate node and SQL certificates and an administrator password.")
  void createCredentials(
      @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
          Path directory,
      @Option(
              names = "--sql-hosts",
              split = ",",
              paramLabel = "HOST",
              description =
                  "The names and addresses by which clients reach the frontends, for sslmode=verify-full. Loopback is always included.")
          @Nullable List<String> sqlHosts)
      throws IOException {
    CredentialsGenerator.createCredentials(directory, sqlHosts == null ? List.of() : sqlHosts);
    System.out.printf(
        "Created credentials in %s. Copy all but the password to every machine, and start each node with --credentials.%nThe password of role termflow is in %s. Clients verify the frontends with %s.%n",
        directory,
        directory.resolve(Credentials.ADMINISTRATOR_PASSWORD),
        directory.resolve(Credentials.SQL_CERTIFICATE));
  }
}
