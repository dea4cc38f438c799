"""The figures of docs/combining.md."""

from matplotlib.figure import Figure

from accuracy_suite.goals import group_results

COLORS = {"petrel": "#0072b2", "median": "#e69f00", "trimmed mean": "#999999", "oracle": "#000000"}
MAX_GAP = 0.06


def draw_attacks(measurements: list[dict]) -> Figure:
    """Draw each rule's AUROC gap under the worst attack of each kind."""
    results = group_results(measurements)
    figure = Figure(figsize=(11, 4.6), layout="constrained")
    panels = figure.subplots(1, len(results), sharey=True, squeeze=False)[0]
    for panel, (name, result) in zip(panels, results.items(), strict=True):
        kinds = list(dict.fromkeys(attack.split("/")[0] for attack in result.attack_names))
        oracle = result.get_mean("oracle", "auroc")
        for index, rule in enumerate(("petrel", "median", "trimmed mean")):
            gaps = [oracle - result.get_worst(rule, "auroc", kind) for kind in kinds]
            positions = [row + 0.27 * (index - 1) for row in range(len(kinds))]
            panel.barh(positions, gaps, 0.27, color=COLORS[rule], label=rule)
        panel.axvline(0.01, color="black", linestyle=":", label="goal")
        panel.set(title=name, xlim=(-0.012, MAX_GAP), yticks=range(len(kinds)), yticklabels=kinds)
    panels[0].invert_yaxis()
    figure.supxlabel(f"Macro AUROC below the oracle (less is better; bars end at {MAX_GAP})")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=4)
    return figure


def draw_closed_loop(measurements: list[dict]) -> Figure:
    """Draw the teacher's AUROC and the students' gain by round."""
    names = list(dict.fromkeys(m["population"] for m in measurements))
    figure = Figure(figsize=(11, 5.5), layout="constrained")
    panels = figure.subplots(2, len(names), sharex=True, squeeze=False)
    for m in measurements:
        column = panels[:, names.index(m["population"])]
        for panel, metric in zip(column, ("auroc", "student_gain"), strict=True):
            panel.plot(
                [record["round"] for record in m["rounds"]],
                [record[metric] for record in m["rounds"]],
                "--" if m["attack"] == "none" else "-",
                color=COLORS[m["rule"]],
                label=f"{m['rule']}, {'no attack' if m['attack'] == 'none' else m['attack']}",
            )
        column[0].set_title(m["population"])
        column[1].set(xlabel="Round", xticks=[1, *range(5, len(m["rounds"]) + 1, 5)])
    panels[0, 0].set_ylabel("Teacher's macro AUROC")
    panels[1, 0].set_ylabel("Median site's AUROC gain")
    figure.legend(*panels[0, 0].get_legend_handles_labels(), loc="outside upper center", ncols=4)
    return figure
