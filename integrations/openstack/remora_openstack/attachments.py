"""Ends the attachments of guests, and those that an interrupted transfer has left.

A transfer is a restore or a rollback. It attaches the volume, and a kill leaves that attachment.
"""

from collections.abc import Sequence

from remora_openstack.cli import (MISSING, TRANSIENT_ERROR_CODES, Cli, CommandError, Json,
                                  log_command_error, retry_transient_errors)

TRANSFER_LABEL_KEY = "cinder.transfer"  # Set while a transfer of the driver may be attached.


def fence_volume(cli: Cli, name: str, host: str | None) -> None:
    """Ends the access of `host`, or of any host, even if it does not answer."""
    options = [f"--host={host}"] if host else []
    cli.run_command("volume", "detach", name, "--force", *options, ignored_codes=MISSING)


def disconnect_host(cli: Cli, name: str, host: str, connected_hosts: Sequence[str]) -> None:
    """`connected_hosts` has the host of each of Cinder's connections, including this one.

    During a live migration, either host may own the volume on behalf of the other, so only
    their hooks can tell which one must lose it. The end of the last connection fences both.
    """
    if not connected_hosts:  # Cinder's older attach API stores no connector, so others may exist.
        fence_volume(cli, name, host)
    elif list(connected_hosts) == [host]:
        fence_volume(cli, name, None)


def run_transfer(cli: Cli, name: str, *arguments: str) -> None:
    """Runs `remora ARGUMENTS`, which overwrites the volume `name`."""
    def run_attempt() -> Json:
        ensure_detached(cli, cli.run_command("volume", "show", name))
        cli.run_command("volume", "label", name, f"{TRANSFER_LABEL_KEY}=running")
        try:
            return cli.run_host_command_once(*arguments)
        except CommandError as error:
            # After a definite failure without an attachment, a later one is another client's.
            if error.code not in TRANSIENT_ERROR_CODES:
                with log_command_error(f"remove the label {TRANSFER_LABEL_KEY} of volume {name}"):
                    if cli.run_command("volume", "show", name)["owner"] is None:
                        remove_transfer_label(cli, name)
            raise
    retry_transient_errors(run_attempt)
    remove_transfer_label(cli, name)


def remove_transfer_label(cli: Cli, name: str) -> None:
    cli.run_command("volume", "label", name, f"--remove={TRANSFER_LABEL_KEY}")


def ensure_detached(cli: Cli, volume: Json) -> None:
    """Ends the attachment of an interrupted transfer, and raises `CommandError` for any other."""
    if not remove_transfer_attachment(cli, volume):
        raise CommandError(("volume", "show", volume["name"]), "failed_precondition",
                           f"the volume is attached to host {volume['owner']}")


def remove_transfer_attachment(cli: Cli, volume: Json) -> bool:
    """Returns true if `volume` is now detached. The caller ensures that no transfer of it runs."""
    has_label = TRANSFER_LABEL_KEY in volume["labels"]
    # No guest can attach an incomplete volume. Release 0.5.0 set no label.
    is_transfer = bool(volume["is_importing"] or (has_label and volume["vm"] is None))
    if is_transfer:
        fence_volume(cli, volume["name"], None)
    if has_label:
        remove_transfer_label(cli, volume["name"])
    return is_transfer or volume["owner"] is None
