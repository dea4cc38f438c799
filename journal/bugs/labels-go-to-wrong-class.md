# Labels and votes went to the wrong class or finding

**Found by** models that tested real label tables, the built-in learner and timm's formats.

| Symptom | Cause | Fix |
|---|---|---|
| With the classes `ER+` and `ER-`, the column `ER` was read as `ER-`, and `best/` had an AUROC of 0.00 | `normalize_name` stripped a final hyphen as a separator | A hyphen that ends a word without joining it to another is a sign, also in `ER- tumour` |
| A row of zeros, or zeros beside `uncertain`, became a positive of the remaining class | `complete_class_labels` inferred the only class that was not marked 0 | Only a 1 marks a class, except that one column suffices for two classes. A row with 0 in every column is refused |
| A timm classifier voted with its findings swapped | It saves `label_names`, not `id2label`, and unnamed outputs were matched by position | `label_names` is read. Unnamed outputs need `--finding`, unless there is one output and one finding |

A softmax over a single output, which is always 1, is refused too.

**Rejected.** Reading a row of zeros as unlabelled would silently drop the base class of a table
from `get_dummies(drop_first=True)`. Only the site knows which of the two its table is.

**Cost.** A table that marked a class by leaving its cell empty beside zeros now has no label there.

**Tests.** `test_name_without_its_sign_is_no_class`, `test_ambiguous_class_is_refused`,
`test_each_form_of_a_table_gives_the_same_classes`, and
`test_finished_model_votes_by_name_and_never_guesses_a_scale_or_an_order`. The last two expected
the inference and the positional match, and now expect no label and a refusal.

**What a second model found.** pandas' column `ER_-` was still read as `ER`, and `ER tumour` as
`ER - tumour`, each with an AUROC of 0.04. Any final hyphen is now a sign, and so is one where another
candidate has `+`. The first fix also took the hyphen of `Intra- and extrahepatic` for a sign; after three
letters and before a conjunction, it is a separator again. The test is
`test_sign_is_distinguished_from_a_separator`.
