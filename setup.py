"""The C modules; everything else is declared in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            ".".join(source.relative_to("src").with_suffix("").parts),
            sources=[source.as_posix()],
            depends=[header.as_posix() for header in source.parent.glob("*.h")],
            define_macros=[("Py_LIMITED_API", "0x030B0000"), ("PY_SSIZE_T_CLEAN", None)],
            py_limited_api=True,
            extra_compile_args=["-O3"],
        )
        for source in sorted(Path("src").glob("petrel/*/*.c"))
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
