"""The switch of a whole fleet to a release that its boxes have staged."""
