"""The tokens that `bracket login` has saved. Each is sent only to its own site."""

import json
import os
import sys
from collections.abc import Iterable


def _path() -> str:
    """The command's own choice of folder on each system."""
    if sys.platform == "win32":
        folder = os.environ.get("APPDATA", "")
    elif sys.platform == "darwin":
        folder = os.path.expanduser("~/Library/Application Support")
    else:
        folder = os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config")
    return os.path.join(folder, "bracket", "sign-ins.json")


def _plain(addresses: Iterable[str]) -> set[str]:
    return {address.strip().removeprefix("https://").removesuffix("/").lower() for address in addresses}


def saved_token(addresses: Iterable[str]) -> str | None:
    """Finds none for a user who has no home, or may not enter it, as with many services."""
    if not os.path.exists(path := _path()):
        return None
    wanted = _plain(addresses)
    try:
        with open(path, encoding="utf-8") as file:
            return next(
                (str(s["token"]) for s in json.load(file) or [] if wanted & _plain(s["servers"])), None
            )
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise ValueError(
            f"cannot read {path}, so delete it and run `bracket login` again: {error}"
        ) from error
