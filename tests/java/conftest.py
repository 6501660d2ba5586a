from java.maven import compile_suites


def pytest_collection_finish(session):
    has_suite = any(item.name.startswith("test_junit_suite[") for item in session.items)
    if has_suite and not session.config.option.collectonly:
        compile_suites()
