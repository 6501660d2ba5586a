# SECURITY-3: a password in the schema registry's URL appeared in errors

An independent tester of the clients found it.

If a connection file had `schema.registry.url=http://USER:PASSWORD@HOST`, and the password had an unescaped `/`, `%` or
`^`, the URL parser's message quoted it in `termflow.kafka_readers` and in the frontend's log. Only the values of secret
keys were redacted.

`SchemaRegistry` now validates the URL before its first request, and fails with `F0000` and a message that has no part of it.
That includes a URL with an `@` after its authority, in which a part of the password would be taken for the host.

Cost: an `@` in the URL's path has to be written as `%40`.

Test: `SchemaRegistryTest.invalidUrlIsRefusedWithoutItsText`.
