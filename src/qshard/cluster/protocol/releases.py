"""The rule that a client and its cluster run the same release.

Problems and plans travel without their format, and a decoder passes over fields that it does not
know. So another release would compute something else, and never notice.
"""

from qshard.errors import InputError


class MixedReleasesError(InputError):
    """The client and the leader run different releases of qshard."""

    @classmethod
    def between(cls, client: str, cluster: str) -> "MixedReleasesError":
        return cls(
            f"the cluster runs qshard {cluster}, and this client {client}. "
            "Use one release on all nodes and clients"
        )
