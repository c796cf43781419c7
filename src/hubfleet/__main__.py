"""Makes `python -m hubfleet` the hubfleet command."""

from hubfleet.cli.main import main

if __name__ == "__main__":
    main()
