"""Running system commands."""

import subprocess

COMMAND_TIMEOUT_SECONDS = 120


def run_command(*arguments, input_text=None):
    command = list(map(str, arguments))
    subprocess.run(
        command, input=input_text, text=True, check=True, timeout=COMMAND_TIMEOUT_SECONDS
    )
