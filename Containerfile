# A node that compiles nothing when it starts. Build it with: docker build -f Containerfile -t qshard .
FROM python:3.12-slim
COPY pyproject.toml README.md LICENSE requirements/runtime.txt /tmp/qshard/
COPY src /tmp/qshard/src
RUN pip install --no-cache-dir -r /tmp/qshard/runtime.txt "/tmp/qshard[s3]" \
    && rm -r /tmp/qshard \
    && useradd --create-home --uid 1000 qshard
# The cache serves only the user who built it.
USER 1000
WORKDIR /home/qshard
RUN qshard compile
ENTRYPOINT ["qshard"]
