"""A request addresses a branch by its parent's name, a control character and its own name."""

BRANCH_SEPARATOR = "\x1f"


def join_name(database: str, branch: str) -> str:
    """The node validates both names."""
    return database + BRANCH_SEPARATOR + branch


def describe_name(name: str) -> str:
    return "'" + name.replace(BRANCH_SEPARATOR, "' branch '") + "'"
