"""Every kind of table accepts the same forms and options, and refuses with the same messages."""

import gzip

import numpy as np
import pandas as pd
import pytest

from petrel import PetrelError
from petrel.client.predictions import ReadOptions, load_predictions
from petrel.client.predictions.labels import read_reference_labels
from petrel.client.proxy_set import ProxySet
from petrel.tables.proxy_sets import read_proxy_table
from petrel.tables.site_lists import read_site_list

IDS = ["é1", "b2", "c3"]
FINDINGS = ["Edema", "Lung Opacity"]
VALUES = [[1, 0], [0, 1], [1, 1]]
PROXY_SET = ProxySet("id", 3, FINDINGS, "é1\nb2\nc3\n".encode())


def check_predictions(path, options):
    assert np.array_equal(load_predictions(path, PROXY_SET, options).probabilities.T, VALUES)


def check_reference_labels(path, options):
    assert np.array_equal(read_reference_labels(path, PROXY_SET, options), VALUES)


def check_proxy_set(path, options):
    assert read_proxy_table(path, options) == (IDS, FINDINGS)


def check_site_list(path, options):
    expected = {"é1": FINDINGS[:1], "b2": FINDINGS[1:], "c3": FINDINGS}
    assert read_site_list(path, FINDINGS, options) == expected


@pytest.fixture(
    params=[check_predictions, check_reference_labels, check_proxy_set, check_site_list]
)
def check(request, tmp_path):
    def check_form(serialize, **options):
        id_name = "name" if request.param is check_site_list else "image_id"
        content = serialize(pd.DataFrame(VALUES, pd.Index(IDS, name=id_name), FINDINGS))
        (tmp_path / "table").write_bytes(content.encode() if isinstance(content, str) else content)
        request.param(tmp_path / "table", ReadOptions(**options))

    return check_form


ACCEPTED_FORMS = {
    "CSV": lambda frame: frame.to_csv(),
    "gzip": lambda frame: gzip.compress(frame.to_csv().encode()),
    "Parquet": lambda frame: frame.to_parquet(),
    "European Excel": lambda frame: "\ufeff" + (frame * 1.0).to_csv(sep=";", decimal=","),
    "vertical bars": lambda frame: frame.to_csv(sep="|", lineterminator="\r\n"),
    "title and empty rows": lambda frame: "March\n\n" + frame.to_csv().replace("\nb", "\n \n\nb"),
    "spaces before quotes": lambda frame: frame.to_csv(quoting=1).replace(",", ", "),
    "saved index": lambda frame: frame.reset_index().to_csv(),
    "concatenated files": lambda frame: frame[:1].to_csv() + frame[1:].to_csv(),
    "concatenated files with byte order marks and quotes": lambda frame: "".join(
        "\ufeff" + part.to_csv(quoting=2) for part in (frame[:1], frame[1:])
    ),
    "doubled byte order marks": lambda frame: "".join(
        "\ufeff\ufeff" + part.to_csv(quoting=2) for part in (frame[:1], frame[1:])
    ),
    "byte order mark before a part without a header": lambda frame: (
        frame[:1].to_csv() + "\ufeff" + frame[1:].to_csv(header=False)
    ),
    "delimiter after each row": lambda frame: frame.to_csv().replace("0\n", "0,\n"),
    "delimiter after the header": lambda frame: frame.to_csv().replace("y\n", "y,\n"),
    "wrapped header": lambda frame: frame.to_csv().replace("Lung Opacity", '"Lung\nOpacity"'),
}
REFUSED_FORMS = {
    "Windows-1252": (lambda frame: frame.to_csv().encode("cp1252"), "line 2: .*save.*CSV UTF-8"),
    "UTF-16": (lambda frame: frame.to_csv().encode("utf-16-le"), "line 1: .*not UTF-8"),
    "no header": (lambda frame: frame.to_csv(header=False), "no header"),
    "extra cell": (lambda frame: frame.to_csv().replace("b2", "b,2"), "line 3 has 4 columns"),
    "unclosed quote": (lambda frame: frame.to_csv().replace("b2,0,", 'b2,0,"'), "line 3: a quoted"),
    "workbook": (lambda frame: b"\xd0\xcf\x11\xe0" + bytes(99), "workbook"),
}


@pytest.mark.parametrize("name", ACCEPTED_FORMS)
def test_form_is_accepted(check, name):
    check(ACCEPTED_FORMS[name])


@pytest.mark.parametrize("name", REFUSED_FORMS)
def test_form_is_refused_with_its_cause(check, name):
    serialize, message = REFUSED_FORMS[name]
    with pytest.raises(PetrelError, match=message):
        check(serialize)


def test_column_options_apply(check):
    check(
        lambda frame: (
            frame.set_axis(["a", FINDINGS[1]], axis=1)
            .assign(b=1, c="two\nlines")
            .to_csv(index_label="key")
        ),
        columns={"a": "Edema"},
        ignored_columns=["b", "column-5"],
        id_column="key",
    )
