"""The API's types, for the modules that the peer processes of any checkout import."""

try:
    from hubfleet.views import RoundView, UpdateView
except ModuleNotFoundError:  # Up to release 0.3.0.
    from hubfleet.peer.views import RoundView, UpdateView

__all__ = ["RoundView", "UpdateView"]
