import pytest


@pytest.fixture(autouse=True, scope="package")
def isolate_environment():
    with pytest.MonkeyPatch.context() as patch:
        for name in ("HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY", "PETREL_CA_FILE"):
            patch.delenv(name, raising=False)
            patch.delenv(name.lower(), raising=False)
        yield
