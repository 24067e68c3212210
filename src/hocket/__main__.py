from hocket.entry_points import hocket

if __name__ == "__main__":
    hocket()
