package io.termflow.connector.kafka;

/**
 * One schema of a registry.
 *
 * @param name under which another schema refers to it, or empty
 * @param registrationMillis 0 if the registry does not report it
 */
record SchemaFile(String name, String text, long registrationMillis) {}
