package io.termflow.transport;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.NodeConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The files of a credentials directory. Error messages name files, never their contents. */
public record Credentials(Path directory) {
  public static final String NODE_KEY = "node.key";
  public static final String NODE_CERTIFICATE = "node.crt";
  public static final String NODE_TRUST = "node-trust.crt";
  public static final String SQL_KEY = "sql.key";
  public static final String SQL_CERTIFICATE = "sql.crt";
  public static final String ADMINISTRATOR_PASSWORD = "administrator.password";
  public static final String ADMINISTRATOR_VERIFIER = "administrator.verifier";

  /** Returns the credentials of the node, or null if it has none. */
  public static @Nullable Credentials findForNode(NodeConfig config) {
    NodeConfig.Security security = config.security();
    return security == null ? null : new Credentials(security.credentialsDirectory());
  }

  public static boolean isLoopback(Address address) {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }

  /** Refuses {@code address} unless it is a loopback address or the node has credentials. */
  public static void checkListenAddress(NodeConfig config, @Nullable Address address) {
    if (address != null && config.security() == null && !isLoopback(address)) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "cannot listen on "
              + address
              + ": it is not a loopback address, and the node has no credentials; run termflow credentials create, and pass --credentials");
    }
  }

  /** Returns a context that presents the SQL certificate to clients. */
  public SSLContext createSqlContext() {
    return loadKeys(SQL_KEY, SQL_CERTIFICATE, List.of()).context();
  }

  /**
   * Returns the stripped text of a file, which must be inaccessible to users outside its owner and
   * group.
   */
  public String readSecret(String fileName) {
    try {
      Set<PosixFilePermission> permissions =
          Files.getPosixFilePermissions(directory.resolve(fileName));
      if (permissions.contains(PosixFilePermission.OTHERS_READ)
          || permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
        throw createFailure(fileName, "is accessible to all users; run chmod 600 on it");
      }
    } catch (IOException failure) {
      throw createReadFailure(fileName, failure);
    }
    return new String(readFile(fileName), StandardCharsets.UTF_8).strip();
  }

  /** Returns the error for a file with {@code problem}, such as "is empty". */
  public TermflowException createFailure(String fileName, String problem) {
    return new TermflowException(
        SqlState.CONFIG_FILE_ERROR,
        "credentials file " + directory.resolve(fileName) + " " + problem);
  }

  /** {@code keyAlgorithm} is that of the own key, such as EC. */
  record TlsKeys(
      SSLContext context,
      KeyManagerFactory keyManagers,
      TrustManagerFactory trustManagers,
      String keyAlgorithm) {}

  TlsKeys loadNodeKeys() {
    return loadKeys(NODE_KEY, NODE_CERTIFICATE, readCertificates(NODE_TRUST));
  }

  private TlsKeys loadKeys(
      String keyFile, String certificateFile, List<X509Certificate> trustedCertificates) {
    List<X509Certificate> chain = readCertificates(certificateFile);
    try {
      chain.getFirst().checkValidity();
    } catch (CertificateException outsideValidity) {
      throw createFailure(
          certificateFile,
          "is valid only from "
              + chain.getFirst().getNotBefore().toInstant()
              + " to "
              + chain.getFirst().getNotAfter().toInstant());
    }
    PrivateKey key = readPrivateKey(keyFile, chain.getFirst().getPublicKey().getAlgorithm());
    try {
      // The store never leaves memory. JKS avoids the slow key derivation of PKCS12.
      KeyStore keyStore = KeyStore.getInstance("JKS");
      keyStore.load(null, null);
      keyStore.setKeyEntry("own", key, new char[0], chain.toArray(X509Certificate[]::new));
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keyStore, new char[0]);
      KeyStore trustStore = KeyStore.getInstance("JKS");
      trustStore.load(null, null);
      for (X509Certificate certificate : trustedCertificates) {
        trustStore.setCertificateEntry("trusted-" + trustStore.size(), certificate);
      }
      TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return new TlsKeys(context, keyManagers, trustManagers, key.getAlgorithm());
    } catch (GeneralSecurityException | IOException failure) {
      throw createFailure(certificateFile, "cannot be used for TLS: " + failure);
    }
  }

  private PrivateKey readPrivateKey(String fileName, String algorithm) {
    String encodedKey = readSecret(fileName).replaceAll("-----[A-Z ]+-----|\\s", "");
    try {
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(encodedKey)));
    } catch (GeneralSecurityException | IllegalArgumentException invalid) {
      throw createFailure(
          fileName, "is not an unencrypted PKCS #8 " + algorithm + " key in PEM format");
    }
  }

  private List<X509Certificate> readCertificates(String fileName) {
    List<X509Certificate> certificates;
    try {
      certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(readFile(fileName)))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
    } catch (CertificateException invalid) {
      certificates = List.of();
    }
    if (certificates.isEmpty()) {
      throw createFailure(fileName, "contains no X.509 certificate in PEM format");
    }
    return certificates;
  }

  private byte[] readFile(String fileName) {
    try {
      return Files.readAllBytes(directory.resolve(fileName));
    } catch (IOException failure) {
      throw createReadFailure(fileName, failure);
    }
  }

  private TermflowException createReadFailure(String fileName, IOException failure) {
    return createFailure(
        fileName,
        "cannot be read ("
            + failure.getClass().getSimpleName()
            + "); copy it from the directory that termflow credentials create wrote");
  }
}
