/**
 * Copies Kafka topics into tables, on the frontends.
 *
 * <p>{@link KafkaService} runs a frontend's readers. Each has a {@link ReaderSession}, whose {@link
 * PartitionWriter} stores the records of a partition exactly once.
 */
package io.termflow.connector.kafka;
