package io.termflow.cli.backup;

import io.termflow.core.SqlState;
import io.termflow.core.codec.FeatureVersion;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Makes a command use the backup format of the cluster's active feature version. */
final class ClusterFeatureVersion {
  private ClusterFeatureVersion() {}

  /** Does nothing for a release without feature versions, whose frontend then names its format. */
  static void adoptVersion(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT feature_version FROM termflow.cluster")) {
      rows.next();
      FeatureVersion.resetActive(Math.max(rows.getInt(1), FeatureVersion.getOldest()));
    } catch (SQLException failure) {
      if (!SqlState.UNDEFINED_TABLE.getCode().equals(failure.getSQLState())) {
        throw failure;
      }
    }
  }
}
