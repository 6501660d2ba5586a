package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import org.jspecify.annotations.Nullable;

/**
 * Why a connector does not continue one partition of a table's input. The connector stores it in
 * the catalog, so that every frontend and the table's views can show it.
 *
 * @param partition of the input, or {@link #WHOLE_TABLE}
 * @param kind the connector's name for the class of the cause
 * @param stream the connector's name for the data to which the offsets belong
 * @param offset the stored position of the partition
 * @param resumeOffset where reading continues if the cause is skipped
 * @param remedy names the statements that continue the input
 * @param value the start of the record at {@code offset}, or null
 * @param freshMillis the table has all of the partition's input up to this time; 0 if unknown
 */
public record InputStop(
    int partition,
    String kind,
    String stream,
    long offset,
    long resumeOffset,
    String cause,
    String remedy,
    @Nullable String value,
    @Added @Since(value = 2, isOptional = true) long freshMillis) {
  public static final int WHOLE_TABLE = -1;

  public InputStop withFreshMillis(long newFreshMillis) {
    return new InputStop(
        partition, kind, stream, offset, resumeOffset, cause, remedy, value, newFreshMillis);
  }

  public String describeStop(String tableName) {
    return "table \""
        + tableName
        + "\" is stopped"
        + (partition == WHOLE_TABLE ? "" : " in partition " + partition + " at offset " + offset)
        + " ("
        + kind
        + "): "
        + cause
        + (remedy.isEmpty() ? "" : "; " + remedy);
  }
}
