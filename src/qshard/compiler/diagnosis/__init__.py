"""Why a circuit that nearly conserves something gets no sector. Nothing here affects a plan."""
