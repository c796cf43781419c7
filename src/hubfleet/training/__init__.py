"""The Trainer protocol, the built-in trainers, the training loop and the PyTorch and Flower adapters."""
