# A file of determinants lost the function around a coefficient

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** The lines `np.sqrt(0.64) 20` and `-np.sqrt(0.36) 02` gave a start with 0.64 and -0.36, normalised, and no warning.

**Cause.** The reader deleted every `np.NAME`, star and bracket before it looked at a line. So also `0.9*0.5` was 0.9+0.5j, and the sign of `-(0.6+0.2j)` reached only the real part. A second column that was written as imaginary, `0.8 0.1j`, was multiplied by i again.

**Fix.** Only NumPy's names of types are dropped, and a star may not stand between two numbers. A sign covers its whole bracket, and two columns must both be real. The other lines are refused, with their number.

**Test.** `tests/formats/test_determinant_coefficients.py`
