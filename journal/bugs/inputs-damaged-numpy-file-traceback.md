# A damaged `.npy` or `.npz` ended in a traceback

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** A flipped bit raised `TokenError` or `NotImplementedError`.

**Cause.** The reader listed the errors of `np.load`, which can be of any type.

**Fix.** Any error of loading names the file, with exit code 2.

**Test.** `tests/formats/test_parameter_names.py::test_no_flipped_bit_of_a_numpy_file_gives_a_traceback`
