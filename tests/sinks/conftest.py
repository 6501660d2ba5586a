import contextlib
from collections.abc import Iterator

import pytest

from clients_support import KafkaBroker
from sinks.topics import TopicReader


@pytest.fixture(scope="session")
def reader(kafka: KafkaBroker) -> Iterator[TopicReader]:
    """Reads the topics of the shared broker."""
    with contextlib.closing(TopicReader(kafka)) as topic_reader:
        yield topic_reader
