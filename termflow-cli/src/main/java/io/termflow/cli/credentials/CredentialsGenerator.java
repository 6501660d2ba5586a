package io.termflow.cli.credentials;

import io.termflow.cli.command.CommandException;
import io.termflow.frontend.security.ScramVerifier;
import io.termflow.transport.Credentials;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Writes a new {@link Credentials} directory that only its owner can read. */
public final class CredentialsGenerator {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** Certificates are backdated, because the clocks of the machines differ. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(7);

  private static final SecureRandom RANDOM = new SecureRandom();

  /** A private key and its self-signed certificate, in PEM format. */
  private record Identity(String key, String certificate) {}

  private CredentialsGenerator() {}

  /** {@code sqlHosts} are the names and IP addresses by which clients reach the frontends. */
  public static void createCredentials(Path directory, List<String> sqlHosts) throws IOException {
    for (String host : sqlHosts) {
      CommandException.check(
          IPAddress.isValid(host) || host.matches("(\\*\\.)?[\\w.-]+"),
          "--sql-hosts entry \"" + host + "\" is not a host name or IP address");
    }
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        CommandException.check(
            files.findAny().isEmpty(),
            directory
                + " is not empty; credentials are never overwritten, so choose a new directory");
      }
    }
    Identity node = createIdentity("Termflow node", List.of());
    Identity sql =
        createIdentity(
            "Termflow SQL",
            Stream.concat(sqlHosts.stream(), Stream.of("localhost", "127.0.0.1", "::1"))
                .distinct()
                .toList());
    String password = createRandomHex(20);
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    writeFile(directory.resolve(Credentials.NODE_KEY), node.key());
    writeFile(directory.resolve(Credentials.NODE_CERTIFICATE), node.certificate());
    writeFile(directory.resolve(Credentials.NODE_TRUST), node.certificate());
    writeFile(directory.resolve(Credentials.SQL_KEY), sql.key());
    writeFile(directory.resolve(Credentials.SQL_CERTIFICATE), sql.certificate());
    writeFile(directory.resolve(Credentials.ADMINISTRATOR_PASSWORD), password + "\n");
    writeFile(
        directory.resolve(Credentials.ADMINISTRATOR_VERIFIER),
        ScramVerifier.fromPassword(password).encodeText() + "\n");
  }

  @SuppressWarnings("JavaUtilDate")
  private static Identity createIdentity(String commonName, List<String> hosts) throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      // A unique subject lets one trust file hold the certificates of several generations.
      X500Name subject = new X500Name("CN=" + commonName + " " + createRandomHex(6));
      Instant now = Instant.now();
      var builder =
          new JcaX509v3CertificateBuilder(
              subject,
              new BigInteger(127, RANDOM),
              Date.from(now.minus(CLOCK_TOLERANCE)),
              Date.from(now.plus(VALIDITY)),
              subject,
              keys.getPublic());
      builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(false));
      if (!hosts.isEmpty()) {
        builder.addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(
                hosts.stream()
                    .map(
                        host ->
                            new GeneralName(
                                IPAddress.isValid(host)
                                    ? GeneralName.iPAddress
                                    : GeneralName.dNSName,
                                host))
                    .toArray(GeneralName[]::new)));
      }
      byte[] certificate =
          builder
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
              .getEncoded();
      return new Identity(
          encodePem("PRIVATE KEY", keys.getPrivate().getEncoded()),
          encodePem("CERTIFICATE", certificate));
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new CommandException(
          "cannot create certificate \"" + commonName + "\": " + failure, failure);
    }
  }

  private static String createRandomHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static String encodePem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }

  private static void writeFile(Path file, String text) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}
