"""Running system commands."""

import subprocess


def run_command(*arguments, input_text=None):
    subprocess.run(list(map(str, arguments)), input=input_text, text=True, check=True)
