"""Writes man pages and bash completion from the programs' own --help, so they cannot differ."""

import argparse
import re
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

# CLI11 indents an entry by up to 4 columns, and the continuation of its description by more.
ENTRY_PATTERN = re.compile(r"^ {2,4}(\S+(?: \S+)*)(?: +|\n {5,})?(.*)$", re.MULTILINE)
SECTION_PATTERN = re.compile(r"^ *(Positionals|Options|Subcommands):\n((?: +\S.*\n)+)",
                             re.MULTILINE)
FILES_SECTION = """.SH FILES
.TP
/etc/remora
The default cluster directory, which \\fBremora join\\fR fills.
.TP
/usr/share/remora/examples
Configuration files that describe every key.
.TP
/usr/share/doc/remora/docs
The manual. Start with deployment.md.
"""


class Entry(NamedTuple):
    term: str  # Such as "--size SIZE REQUIRED".
    description: str


@dataclass
class Command:
    words: list[str]
    description: str
    usage: str
    arguments: list[Entry]
    subcommands: list["Command"]

    def walk(self) -> Iterator["Command"]:
        yield self
        for subcommand in self.subcommands:
            yield from subcommand.walk()

    def get_option_names(self) -> list[str]:
        return [name for entry in self.arguments for name in entry.term.split()[0].split(",")
                if name.startswith("--")]


def read_command(program: Path, words: list[str]) -> Command:
    text = subprocess.check_output([program, *words, "--help"], text=True)
    description, usage = text.splitlines()[:2]
    command = Command([program.name, *words], description, usage.removeprefix("Usage: "), [], [])
    for title, body in SECTION_PATTERN.findall(text):
        entries = [Entry(*match) for match in ENTRY_PATTERN.findall(body)]
        if title == "Subcommands":
            command.subcommands = [read_command(program, [*words, term]) for term, _ in entries]
        else:
            command.arguments += entries
    return command


def escape_roff(text: str) -> str:
    return "\\&" + text.replace("\\", "\\e").replace("-", "\\-").replace("`", "")


def format_entries(entries: list[Entry]) -> str:
    return "".join(f".TP\n\\fB{escape_roff(term)}\\fR\n{escape_roff(description)}\n"
                   for term, description in entries if not term.startswith("-h,"))


def format_page(command: Command, version: str) -> str:
    """A program's page lists its commands. A command's page also describes those below it."""
    name = "-".join(command.words)
    page = (f'.TH {name.upper()} 1 {time.strftime("%F")} "remora {version}"\n.nh\n.ad l\n'
            f".SH NAME\n{name} \\- {command.description.rstrip('.')}\n"
            f".SH SYNOPSIS\n{escape_roff(command.usage)}\n")
    if options := format_entries(command.arguments):
        page += ".SH OPTIONS\n" + options
    if command.subcommands:
        page += ".SH COMMANDS\n"
    if len(command.words) == 1:
        return page + format_entries([Entry("-".join(child.words) + "(1)", child.description)
                                      for child in command.subcommands]) + FILES_SECTION
    for child in list(command.walk())[1:]:
        page += (f".SS {escape_roff(child.usage)}\n{escape_roff(child.description)}.\n"
                 + format_entries(child.arguments))
    return page + f".SH SEE ALSO\n.BR {command.words[0]} (1)\n"


def format_completion(program: Command) -> str:
    name = program.words[0]
    function = "_" + name.replace("-", "_")
    table = ""
    for command in program.walk():
        words = {*command.get_option_names(), *program.get_option_names(),
                 *(child.words[-1] for child in command.subcommands)}
        table += f"    ['{' '.join(command.words)}']='{' '.join(sorted(words))}'\n"
    return f"""{function}() {{
  local -A words_by_command=(
{table}  )
  local command={name} word current=${{COMP_WORDS[COMP_CWORD]}}
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    [[ ${{words_by_command["$command $word"]:-}} ]] && command+=" $word"
  done
  local filter='-*'
  [[ $current == -* ]] && filter=
  mapfile -t COMPREPLY < <(compgen -W "${{words_by_command[$command]}}" -X "$filter" -- "$current")
}}
complete -o default -F {function} {name}
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version")
    parser.add_argument("output_directory", type=Path, help="Receives man/ and completions/")
    parser.add_argument("programs", type=Path, nargs="+")
    arguments = parser.parse_args()
    files = {}
    for path in arguments.programs:
        program = read_command(path, [])
        files[f"completions/{path.name}"] = format_completion(program)
        for command in [program, *program.subcommands]:
            files[f"man/{'-'.join(command.words)}.1"] = format_page(command, arguments.version)
    for name, text in files.items():
        output_path = arguments.output_directory / name
        output_path.parent.mkdir(parents=True, exist_ok=True)
        output_path.write_text(text)


if __name__ == "__main__":
    main()
