# The class `0,5` was refused, and a missing value became the class `none`

**Found by** a model that tested the clients.

**Symptom.** With the class `0.5`, the cell `0,5` was an unknown class, and that header an unmapped
column. With the class `none`, each `None` that Python had written for a missing value became it.

**Cause.** A number was converted only if its decimals were zeros, and a class was matched without
letter case before the missing values were.

**Fix.** A numeric cell is the only class with its value. A header may have a decimal comma, but no
other numeric spelling, which could make a first row of labels pass for a header. A program's
spelling of a missing value is refused if it resembles a class, unless it is that class's only
spelling and another class is respelled too, as in `None`, `Mild`, `Severe`.

**Cost.** A column that has both `none` and `None` is now refused; a test had expected one class. If
the class is spelled exactly `None`, nothing can tell it from a missing value.

**Tests.** `test_each_form_of_a_table_gives_the_same_classes`, `test_ambiguous_class_is_refused`.
