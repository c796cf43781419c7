"""Generates labelled images of rail wheels. Sites differ in lighting, camera and defect mix."""

import re
from dataclasses import dataclass
from typing import Self

import numpy as np

from hubfleet.model.header import Array
from hubfleet.training.seeds import create_generator

CLASS_NAMES = ("intact", "flat_spot", "crack", "shelling", "hot_bearing")
INTACT = 0
DEFECT_RATE = 0.1

_DEFECT_MIX = (0.68, 0.3, 0.01, 0.01)
# One row per class: distance from the axle, radial and tangential half-width (in wheel radii), brightness.
_DEFECT_SHAPES = np.array(
    [
        (0.0, 1.0, 1.0, 0.0),
        (0.88, 0.16, 0.42, -0.8),
        (0.55, 0.3, 0.12, -0.75),
        (0.8, 0.2, 0.2, 0.8),
        (0.15, 0.2, 0.2, 0.7),
    ],
    np.float32,
)
_TEST_SITE_COUNT = 20


@dataclass(frozen=True)
class SiteProfile:
    exposure: float
    light_gradient: tuple[float, float]
    camera_offset: tuple[float, float]
    zoom: float
    noise_level: float
    class_probabilities: tuple[float, ...]

    @classmethod
    def from_name(cls, site: str) -> Self:
        """Sites whose names end in consecutive numbers have different most common defects."""
        generator = create_generator("site", site)
        number = re.search(r"[0-9]{1,9}$", site)
        rotation = int(number[0]) if number else int(generator.integers(len(_DEFECT_MIX)))
        return cls(
            exposure=generator.uniform(0.6, 1.4),
            light_gradient=(generator.uniform(-0.12, 0.12), generator.uniform(-0.12, 0.12)),
            camera_offset=(generator.uniform(-0.02, 0.02), generator.uniform(-0.02, 0.02)),
            zoom=generator.uniform(0.98, 1.02),
            noise_level=generator.uniform(0.03, 0.08),
            class_probabilities=(1 - DEFECT_RATE, *(DEFECT_RATE * np.roll(_DEFECT_MIX, rotation)).tolist()),
        )

    def draw_labels(self, count: int, generator: np.random.Generator) -> Array:
        return generator.choice(len(CLASS_NAMES), count, p=self.class_probabilities)

    def render_images(self, labels: Array, size: int, generator: np.random.Generator) -> Array:
        """Return float32 images of shape (len(labels), size, size), minus the typical intact wheel."""

        def draw_uniform(low: float, high: float) -> Array:
            return generator.uniform(low, high, (len(labels), 1, 1)).astype(np.float32)

        axis = np.linspace(-1.05, 1.05, size, dtype=np.float32)
        # Each image varies about as much as sites differ, so that a few sites generalize to unseen ones.
        zoom = self.zoom + draw_uniform(-0.02, 0.02)
        x = axis * zoom + self.camera_offset[0] + draw_uniform(-0.03, 0.03)
        y = axis[:, None] * zoom + self.camera_offset[1] + draw_uniform(-0.03, 0.03)
        images = _render_wheel(np.sqrt(x * x + y * y))

        distance, length, width, brightness = _DEFECT_SHAPES[labels].T[:, :, None, None]
        angle = draw_uniform(0, 2 * np.pi)
        radial = (x * np.cos(angle) + y * np.sin(angle) - distance) / length
        tangential = (y * np.cos(angle) - x * np.sin(angle)) / width
        exponent = np.minimum(radial * radial + tangential * tangential, 30)  # avoids slow subnormal values
        images += brightness * draw_uniform(0.7, 1.3) * np.exp(-exponent)

        slope_x, slope_y = (slope + draw_uniform(-0.12, 0.12) for slope in self.light_gradient)
        images *= self.exposure * (1 + slope_x * x + slope_y * y)
        images += self.noise_level * generator.standard_normal(images.shape, np.float32)
        reference = _render_wheel(np.sqrt(axis * axis + axis[:, None] ** 2))
        images *= reference.mean() / images.mean(axis=(1, 2), keepdims=True)
        images -= reference
        images *= 6
        return images


def create_test_set(images_per_class: int, size: int) -> tuple[Array, Array]:
    """Return images and labels from sites outside the fleet, the same on every peer.

    The classes are balanced: on the true mix, always answering "intact" would have an accuracy of 0.9.
    images_per_class is rounded up to a multiple of the number of those sites.
    """
    generator = create_generator("test set")
    labels = np.arange(len(CLASS_NAMES)).repeat(-(-images_per_class // _TEST_SITE_COUNT))
    images = [
        SiteProfile.from_name(f"held out {index}").render_images(labels, size, generator)
        for index in range(_TEST_SITE_COUNT)
    ]
    return np.concatenate(images), np.tile(labels, _TEST_SITE_COUNT)


def draw_balanced_indexes(labels: Array, count: int, generator: np.random.Generator) -> Array:
    """Return count indexes into labels that oversample defects, so that about a third are intact."""
    is_intact = labels == INTACT
    weights = np.where(is_intact, 1 / max(1, is_intact.sum()), 2 / max(1, (~is_intact).sum()))
    return generator.choice(len(labels), count, p=weights / weights.sum())


def score_predictions(predictions: Array, labels: Array) -> dict[str, float]:
    """defect_recall is the share of defective wheels that are classified as any defect."""
    return {
        "accuracy": float((predictions == labels).mean()),
        "defect_recall": float((predictions[labels != INTACT] != INTACT).mean()),
    }


def _render_wheel(radius: Array) -> Array:
    """Return the brightness of an intact wheel: a disc with a brighter rim."""
    disc = np.clip((1.1 - radius) / 0.25, 0, 1)
    rim = np.clip((radius - 0.55) / 0.25, 0, 1)
    brightness: Array = 0.1 + disc * (0.6 + 0.2 * rim)
    return brightness
