"""Writes commented configuration files from the tables and examples of docs/configuration.md."""

import argparse
import re
import textwrap
from pathlib import Path

REFERENCE_PATH = Path(__file__).parents[1] / "docs/configuration.md"
# The sections that apply to each file. The first holds its example.
SECTIONS_BY_FILE = {
    "client.toml": ["client.toml", "Every file"],
    "node.toml": ["node.toml", "Both daemons", "Every file"],
    "placement.toml": ["placement.toml", "Both daemons", "Every file"],
}
ROW_PATTERN = re.compile(r"^\| (`.*?`) \|(.*?)\| (.*) \|$", re.MULTILINE)
SETTING_PATTERN = re.compile(r"^((?:# )?(\w+) = .*)$", re.MULTILINE)


def format_comment(markdown: str) -> str:
    text = re.sub(r"\[([^]]*)\]\(([^)]*)\)", r"\1 (docs/\2)", markdown).replace("`", "")
    return textwrap.fill(text, width=100, initial_indent="# ", subsequent_indent="# ",
                         break_on_hyphens=False)


def format_file(sections: list[str]) -> str:
    """A key without a line in the example is commented out, with its default if that is a value."""
    lines_by_key = {key: line for line, key in SETTING_PATTERN.findall(sections[0])}
    paragraphs = []
    for keys, default, meaning in ROW_PATTERN.findall("".join(sections)):
        default = default.strip()
        is_value = re.fullmatch(r"`[^`]*`|[\d.]+", default) is not None
        if not is_value:
            meaning += f" Default: {default}." if default else " Required."
        value = " " + default.strip("`") if is_value else ""
        lines = [lines_by_key.get(key, f"# {key} ={value}") for key in re.findall(r"\w+", keys)]
        paragraphs.append("\n".join([format_comment(meaning), *lines]))
    return "\n\n".join(paragraphs) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    _, *parts = re.split(r"^## (.*)\n", REFERENCE_PATH.read_text(), flags=re.MULTILINE)
    sections = dict(zip(parts[::2], parts[1::2]))
    for name, titles in SECTIONS_BY_FILE.items():
        (output_directory / name).write_text(format_file([sections[title] for title in titles]))


if __name__ == "__main__":
    main()
