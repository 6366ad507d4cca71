"""Send and receive messages through a Hollowmere router, with asyncio. docs/guides/python-and-node.md is the guide."""

from hollowmere._destination import Destination, open
from hollowmere._errors import Failed, HollowmereError
from hollowmere._letter import Receipt
from hollowmere._message import Message

__all__ = ["Destination", "Failed", "HollowmereError", "Message", "Receipt", "open"]
