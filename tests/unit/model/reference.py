"""The addition of a whole vector in order, with the product's kernels and without their verification."""

from hubfleet.model import arithmetic


def apply_delta(layout, model, vector, round_number=0):
    """Return the model file model + vector. round_number is that of the result. Raises ValueError for a NaN."""
    assert (len(model), len(vector)) == (layout.model_size, layout.vector_size)
    result = arithmetic.copy_buffer(model)
    for values, delta, first_index in layout.iterate_pairs(result, 0, vector):
        arithmetic.add_values(values.copy(), delta, values, round_number, first_index)
    layout.finish_addition(result, layout.list_statistics(model))
    return result
