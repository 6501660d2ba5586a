/**
 * What a source implements, and what it needs of the cluster. A task writes the changes of its
 * database to the log through one {@link ReplicaWriter} per table, in statements of any size. Views
 * and queries see none of them until the task stores the tables' ranges at one commit of the
 * database, through {@link SourceContext}.
 */
package io.termflow.connector.source;
