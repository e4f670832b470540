from .api.connection import Connection as Connection
from .api.evaluation import Evaluation as Evaluation
from .api.evaluation import Simulation as Simulation
from .api.evaluation import evaluate as evaluate
from .api.evaluation import simulate as simulate
from .api.planning import plan as plan
from .api.runs import history as history
from .api.runs import status as status
from .api.runs import stop as stop
from .api.runs import verify as verify
from .api.runs import watch as watch
from .api.training import resume as resume
from .api.training import train as train
from .cluster.events import Committed as Committed
from .cluster.events import Notice as Notice
from .cluster.events import RunStatus as RunStatus
from .errors import InputError as InputError
from .errors import QshardError as QshardError
from .errors import RefusedError as RefusedError
from .model.builder import CircuitBuilder as CircuitBuilder
from .model.circuit import Circuit as Circuit
from .model.pauli import PauliSum as PauliSum
from .optimizers.settings import OptimizerSettings as OptimizerSettings
from .planning.forecast import Forecast as Forecast
from .planning.forecast import Hardware as Hardware
from .report.page import write_report as write_report

__version__: str
