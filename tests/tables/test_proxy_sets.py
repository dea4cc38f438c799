import pytest

from petrel.tables.options import ColumnOptions, TableError
from petrel.tables.proxy_sets import read_proxy_table

IMAGE_IDS = ["1.png", "2.png", "3.png"]
ROWS = "1.png,0,1.0\n2.png,-1,\n3.png,NA,yes\n"
METADATA = "image_id,Sex,Age,Edema,PatientID,ward\n1.png,0,50,0,1,a\n2.png,1,51,1,0,b\n3.png\n"


@pytest.fixture
def read(tmp_path):
    def read_text(text, findings=(), **options):
        (tmp_path / "proxy.csv").write_text(text)
        return read_proxy_table(tmp_path / "proxy.csv", ColumnOptions(**options), findings)

    return read_text


@pytest.mark.parametrize(
    "name", ["Image Index", "Study", "path", "image_name", "StudyInstanceUID", "id_code", ""]
)
def test_id_column_is_found_under_other_names(read, name):
    assert read(f"{name},Edema,Mass\n{ROWS}") == (IMAGE_IDS, ["Edema", "Mass"])


def test_metadata_columns_are_refused_and_each_remedy_works(read):
    with pytest.raises(TableError, match="'Sex', 'Age', 'PatientID', 'ward' do not look like"):
        read(METADATA)
    ignored_columns = ["Sex", "Age", "PatientID", "ward"]
    assert read(METADATA, ignored_columns=ignored_columns) == (IMAGE_IDS, ["Edema"])
    assert read(METADATA, findings=["Edema", "Mass"]) == (IMAGE_IDS, ["Edema", "Mass"])
    options = {"ignored_columns": ignored_columns[1:], "columns": {"Sex": "Male"}}
    assert read(METADATA, **options) == (IMAGE_IDS, ["Male", "Edema"])


@pytest.mark.parametrize(
    "row", ["Total,2,3", "```", "# end of list", "Exported on 3 March by A. Smith"]
)
def test_row_that_is_no_image_is_refused(read, row):
    with pytest.raises(TableError, match=r"line 5.*not an image"):
        read(f"image_id,Edema,Mass\n{ROWS}{row}\n")


@pytest.mark.parametrize("image_ids", [["scan 1", "scan 2"], ["1.png", "2.png", "1 copy.png"]])
def test_ids_with_spaces_are_images(read, image_ids):
    assert read("image_id,A\n" + "\n".join(image_ids)) == (image_ids, ["A"])


@pytest.mark.parametrize("text", [ROWS, "image-1.png\nimage-2.png\n", "image_1\nimage_2\n"])
def test_first_image_is_never_taken_for_a_header(read, text):
    with pytest.raises(TableError, match="header"):
        read(text, findings=["Edema"])
