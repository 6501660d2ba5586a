# One encoding for messages, plans and stored records

## Problem

There are about 100 message and plan types, and 400 worker JVMs that each pay for every class that
they load and compile.

## Options

These were compared by their documented behaviour; none was timed.

- Protobuf needs a second definition of every type, and conversion code for plans.
- Jackson, Kryo and Fory derive the encoding from classes, but name classes in the data or depend on
  registration order, and load or generate much code in each JVM.
- A reflective codec for records and sealed interfaces (chosen) is one file. It can only create the
  declared types, and column batches inside a message use their own packed encoding.

A subtype's tag is a hash of its simple name, so adding or reordering types does not change the
format. Changing a stored record's components does, and needs a new format version.
