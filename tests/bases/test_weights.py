"""Fitted weights give the integrals' operator, in the fewest bases, with the same bits anywhere."""

from math import comb

import numpy as np
import pytest
from pyscf.fci import cistring, direct_uhf

from qshard import codec
from qshard.arithmetic.rotated import RotatedTerms
from qshard.bases.algebra import norm_bound, product, pseudoinverse
from qshard.bases.between import fit_between
from qshard.bases.chains import spanning_chains
from qshard.bases.own import on_chain, own_blocks, random_blocks
from qshard.bases.within import fit_within
from tests.support.instruction_sets import output_with_avx2
from tests.support.rotated import Modes, image_of


def integrals(rows, columns=None, seed=0):
    """In physicists' order. Their numbers need no libm."""
    shape = rows, columns or rows, rows, columns or rows
    values = (np.random.default_rng(seed).random(shape) - 0.5) / rows
    for axes in [(2, 1, 0, 3), (0, 3, 2, 1)] + [(1, 0, 3, 2)] * (columns is None):
        values = values + values.transpose(axes)
    return values


def own_terms(size, seed=0):
    direct = integrals(size, seed=seed)
    return direct[0, :, 0], direct - direct.swapaxes(2, 3)


def three_stops(size, global_bits):
    return tuple((1 << size) - 1 - ((1 << global_bits) - 1 << global_bits * k) for k in range(3))


@pytest.mark.parametrize(("global_bits", "in_pieces"), [(0, False), (2, True)])
def test_the_weights_apply_an_unrestricted_molecule_as_pyscf_does(global_bits, in_pieces):
    size, electrons = 8, (4, 3)
    up, down, between = own_terms(size, 1), own_terms(size, 2), integrals(size, size)
    stops = three_stops(size, global_bits)[: 3 if global_bits else 1]
    chains, _ = fit_between(spanning_chains(size, stops), between)
    own_rows = own_blocks(size) if global_bits else [on_chain(chains.pop(), size)]
    terms = [RotatedTerms(row_bases=chain) for chain in chains]
    terms.append(RotatedTerms(row_bases=fit_within(own_rows, *up)[0][0].bases))
    terms.append(RotatedTerms(column_blocks=fit_within(own_blocks(size, in_pieces), *down)[0]))
    rows, columns = (cistring.make_strings(range(size), count) for count in electrons)
    state = np.random.default_rng(0).normal(size=(len(rows), len(columns)))

    direct = integrals(size, seed=1), between, integrals(size, seed=2)
    chemists = [np.ascontiguousarray(table.swapaxes(1, 2)) for table in direct]
    folded = direct_uhf.absorb_h1e((up[0], down[0]), chemists, size, electrons, 0.5)
    wanted = direct_uhf.contract_2e(folded, state, size, electrons)
    found = sum(image_of(part, Modes(rows, size), Modes(columns, size), state) for part in terms)
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-12)


@pytest.mark.parametrize(("size", "global_bits"), [(7, 0), (16, 0), (17, 0), (12, 4), (19, 5)])
def test_a_tour_takes_the_fewest_bases_that_could_span_the_pairs(size, global_bits):
    stops = three_stops(size, global_bits)[: 3 if global_bits else 1]
    chains = spanning_chains(size, stops)
    assert sum(map(len, chains)) == 1 + -(-comb(size, 2) // (size - global_bits - 1))
    for stop, chain in zip(stops, chains, strict=True):
        assert all(((stop >> layer) & 1).all() for basis in chain for layer in basis.layers)
    assert fit_between(chains, integrals(size, 5))[1] < 5e-14


@pytest.mark.parametrize("size", [*range(6, 22), pytest.param(31, marks=pytest.mark.slow)])
def test_every_size_s_own_bases_hold_any_integrals(size):
    (chain,) = spanning_chains(size, ((1 << size) - 1,))
    options = [own_blocks(size), [on_chain(chain, size)], own_blocks(size, in_pieces=True)]
    for blocks in options[: 3 if size > 6 else 2]:
        assert fit_within(blocks, *own_terms(size))[1] < 2e-14


@pytest.mark.parametrize("factor", [0.0, 2.0**-600, 2.0**600])
def test_weights_and_residuals_follow_the_size_of_the_integrals(factor):
    (one_body, two_body), between = own_terms(8), integrals(8)
    (block,), missed = fit_within(own_blocks(8), one_body, two_body)
    (scaled,), scaled_missed = fit_within([block], factor * one_body, factor * two_body)
    assert np.array_equal(scaled.bases[-1].within, factor * block.bases[-1].within)
    assert scaled_missed == factor * missed
    chains, missed = fit_between(spanning_chains(8, (255,)), between)
    (scaled,), scaled_missed = fit_between(chains, factor * between)
    assert np.array_equal(scaled[-1].between, factor * chains[0][-1].between)
    assert scaled_missed == factor * missed


def test_what_the_bases_cannot_hold_shows_in_the_residual():
    between, (one_body, two_body) = integrals(8), own_terms(8)
    assert fit_within(random_blocks(8, "02", 0), one_body, two_body)[1] > 0.01
    between[0, 1, 2, 3] += 1e-12
    assert 4e-13 < fit_between(spanning_chains(8, (255,)), between)[1] < 2e-12
    two_body[1, 0, 3, 2] += 1e-12
    assert 4e-13 < fit_within(own_blocks(8), one_body, two_body)[1] < 2e-12


def test_the_algebra_agrees_with_lapack():
    left, right = np.random.default_rng(0).normal(size=(2, 21, 9))
    matrix = product(left, right[:18].T) / 9
    np.testing.assert_allclose(matrix, left @ right[:18].T / 9, rtol=0, atol=1e-14)
    np.testing.assert_allclose(pseudoinverse(matrix), np.linalg.pinv(matrix), rtol=0, atol=1e-12)
    assert 1 <= norm_bound(matrix) / np.linalg.norm(matrix, 2) < 1.3


def fingerprint():
    between = fit_between(spanning_chains(11, three_stops(11, 3)), integrals(11, 9))
    within = [fit_within(own_blocks(11, in_pieces), *own_terms(11)) for in_pieces in (False, True)]
    return codec.content_hash(codec.encode((between, within)))


def test_avx2_gives_the_same_bases_and_weights():
    assert output_with_avx2("tests.bases.test_weights") == [fingerprint()]


if __name__ == "__main__":
    print(fingerprint())
