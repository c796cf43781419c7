"""Runs a built-in trainer in a thread, which saves the memory of a second interpreter per peer."""

import asyncio
from collections.abc import Callable

from hubfleet.model.layout import Layout
from hubfleet.model.recycling import update_buffers
from hubfleet.model.ties import copy_tied_values
from hubfleet.runtime.buffers import Buffer
from hubfleet.training.fitting import LocalUpdate, TrainerError, compute_update, describe_error
from hubfleet.training.trainer import FitContext, Trainer


class ThreadExecutor:
    """The trainer must terminate, keep no reference to its weights, and return each under its own name."""

    def __init__(self, create_trainer: Callable[[], Trainer], layout: Layout) -> None:
        self._create_trainer = create_trainer
        self._layout = layout
        self.version = ""
        self.warning: str | None = None
        self._trainer: Trainer | None = None

    async def start(self) -> None:
        """The first fit creates the trainer, since a built-in one starts at once."""

    async def fit(self, model: Buffer, context: FitContext) -> LocalUpdate | None:
        try:
            return await asyncio.to_thread(self._fit, model, context)
        except Exception as error:
            self._trainer = None
            raise TrainerError(describe_error(error)) from None

    async def stop(self) -> None:
        self._trainer = None

    def _fit(self, model: Buffer, context: FitContext) -> LocalUpdate | None:
        trainer = self._trainer = self._trainer or self._create_trainer()
        private_model = update_buffers.copy_buffer(model)
        # Subtracting in place avoids a third model-sized buffer.
        output = private_model[len(self._layout.header) :] if self._layout.is_float32 else None
        update = compute_update(trainer, self._layout, context, model, private_model, output)
        if update and self._layout.ties:  # A built-in trainer changes every tensor separately.
            copy_tied_values(self._layout.ties, self._layout.decode_vector(update.vector))
        return update
