# A row of grades was taken for the header

**Found by** a model that tested the clients.

**Symptom.** With the grades 0 to 4, the table `path,patient_id,label,eye,fold` was refused with
"line 1 looks like a row, but the header is on line 2".

**Cause.** The header is the line with the most known names, and three small integers are three
names of classes.

**Fix.** A line with an ID column's name and another known name ranks first. Counting only distinct
names would not suffice, since three readers can give three grades.

**Test.** `test_row_with_many_class_names_is_not_the_header`.
