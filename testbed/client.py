"""The API client for peers of any checkout since release 0.2.4."""

from typing import Any

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from hubfleet import Client
from hubfleet.views import RoundView

_CATCH_UP_METRIC_NAME = "hubfleet_catch_up_served_bytes"


class CompatibleClient(Client):
    def get_round(self, round_number: int) -> RoundView:
        """Release 0.2.4 lists neither capped_sample_count nor clip_factor."""
        view = self._get_json(f"/v1/rounds/{round_number}", dict[str, Any])
        for update in view["updates"]:
            update.setdefault("capped_sample_count", update["sample_count"])
            update.setdefault("clip_factor", 1.0)
        return msgspec.convert(view, RoundView)

    def get_catch_up_served_bytes(self) -> int:
        lines = (line for line in self.get_metrics().splitlines() if line.startswith(_CATCH_UP_METRIC_NAME))
        (family,) = text_string_to_metric_families("\n".join(lines))
        return int(family.samples[0].value)
